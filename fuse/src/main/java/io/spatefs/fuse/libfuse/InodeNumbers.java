package io.spatefs.fuse.libfuse;

/**
 * Converts between entry ids and {@code st_ino}. An id is a partition's counter followed by the 16
 * bits of the partition, so its low 32 bits, which cpio and git keep, repeat every 65,536 entries.
 * In an inode number they hold the counter, from a different start in each partition.
 */
public final class InodeNumbers {
  /** 2^32 divided by the golden ratio, whose multiples are far apart for any partition count. */
  private static final int PARTITION_STRIDE = 0x9E3779B9;

  private static final long UNCHANGED_BITS = -1L << 48;

  private InodeNumbers() {}

  public static long fromEntryId(long id) {
    long partition = id & 0xFFFF;
    long position = (id >>> 16) + partition * PARTITION_STRIDE;
    return (id & UNCHANGED_BITS) | (partition << 32) | (position & 0xFFFF_FFFFL);
  }

  public static long toEntryId(long inodeNumber) {
    long partition = (inodeNumber >>> 32) & 0xFFFF;
    long counter = (inodeNumber - partition * PARTITION_STRIDE) & 0xFFFF_FFFFL;
    return (inodeNumber & UNCHANGED_BITS) | (counter << 16) | partition;
  }
}
