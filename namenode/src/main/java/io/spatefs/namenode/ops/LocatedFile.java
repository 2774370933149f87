package io.spatefs.namenode.ops;

import io.spatefs.protocol.wire.Attributes;

/**
 * An entry that a path names.
 *
 * @param parent the directory that has the name
 * @param location where {@code attributes} are stored: at the name, or in an inode
 */
record LocatedFile(Attributes parent, EntryLocation location, Attributes attributes) {}
