package io.spatefs.client.hdfs;

import io.spatefs.protocol.wire.Attributes;

/**
 * An entry of a listing.
 *
 * @param followedLink the entry is a symbolic link, and {@code attributes} are its target's
 */
public record ListedEntry(String name, Attributes attributes, boolean followedLink) {}
