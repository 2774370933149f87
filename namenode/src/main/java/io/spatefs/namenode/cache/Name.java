package io.spatefs.namenode.cache;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spatefs.protocol.SpatePath;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An entry name, or a bound of a range of names, in unsigned byte order. */
public record Name(byte[] bytes) implements Comparable<Name> {
  /** The least name. Also the name of the root's entry. */
  public static final Name MIN = new Name(new byte[0]);

  /** Greater than every name, as UTF-8 has no byte 0xFF. */
  public static final Name MAX = new Name(new byte[] {(byte) 0xFF});

  /** Stands for a directory's listing in sharer tables and invalidations. */
  public static final Name LISTING = new Name(new byte[] {'/'});

  public static Name decode(ByteString encoded) {
    return new Name(encoded.toByteArray());
  }

  /** Returns the name of the entry at {@code path} in its parent. */
  public static Name ofEntry(SpatePath path) {
    return path.isRoot() ? MIN : new Name(path.getNameBytes(path.getDepth() - 1));
  }

  public ByteString encode() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns the least bound that is greater than this name. */
  public Name getSuccessor() {
    return new Name(Arrays.copyOf(bytes, bytes.length + 1));
  }

  public boolean isBefore(Name other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Name other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Name name && Arrays.equals(bytes, name.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
