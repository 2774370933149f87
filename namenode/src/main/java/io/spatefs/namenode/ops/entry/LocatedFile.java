package io.spatefs.namenode.ops.entry;

import io.spatefs.protocol.wire.EntryRow;

/**
 * An entry that a path names.
 *
 * @param parent the directory that has the name
 * @param location where {@code attributes} are stored: at the name, or in an inode
 */
public record LocatedFile(EntryRow parent, EntryLocation location, EntryRow attributes) {}
