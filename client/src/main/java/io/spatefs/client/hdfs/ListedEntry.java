package io.spatefs.client.hdfs;

import io.spatefs.protocol.wire.Attributes;

/** An entry of a listing. A symbolic link that was followed has its target's attributes. */
public record ListedEntry(String name, Attributes attributes) {}
