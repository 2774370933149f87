package io.spatefs.namenode.cache;

/** The key of an entry within its partition. */
public record EntryKey(long directoryId, Name name) {}
