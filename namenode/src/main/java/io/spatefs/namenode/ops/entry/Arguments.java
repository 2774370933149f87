package io.spatefs.namenode.ops.entry;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.txn.Transaction;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.util.function.Supplier;

/** Checks of a request's fields, which throw {@link OperationException}. */
public final class Arguments {
  private Arguments() {}

  public static void require(boolean condition, String message) {
    if (!condition) {
      throw new OperationException(Status.INVALID_ARGUMENT, message);
    }
  }

  /** Runs a check that throws {@link IllegalArgumentException} for a malformed request. */
  public static void validate(Runnable check) {
    parse(
        () -> {
          check.run();
          return true;
        });
  }

  /** Like {@link #validate}, for a check that has a result. */
  public static <T> T parse(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new OperationException(Status.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
  }

  public static void requirePartition(Transaction transaction, int partition) {
    require(
        partition >= 0 && partition < transaction.getPartitionCount(),
        "partition " + partition + " is out of range");
  }

  public static SpatePath decodePath(ByteString encoded) {
    try {
      return SpatePath.decode(encoded);
    } catch (IllegalArgumentException e) {
      throw new OperationException(Status.INVALID_PATH, String.valueOf(e.getMessage()));
    }
  }

  public static Name decodeName(ByteString name) {
    require(
        decodePath(SpatePath.ROOT.encode().concat(name)).getDepth() == 1,
        "locator and temporary_name need a single name");
    return Name.decode(name);
  }

  public static void validateMode(int mode) {
    require((mode & ~07777) == 0, "mode must be from 0 to 07777");
  }

  /** Checks the name of an owner or a group, if the request has one. */
  public static void validateIdentity(boolean present, String name) {
    require(
        !present || (!name.isEmpty() && Utf8.encodedLength(name) <= SpatePath.MAX_NAME_BYTES),
        "owner and group must have 1 to " + SpatePath.MAX_NAME_BYTES + " bytes");
  }
}
