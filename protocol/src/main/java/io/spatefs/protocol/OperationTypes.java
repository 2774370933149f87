package io.spatefs.protocol;

import io.spatefs.protocol.wire.OperationType;

/** Classifies operations. */
public final class OperationTypes {
  private OperationTypes() {}

  public static boolean isMutation(OperationType type) {
    return switch (type) {
      case STAT, LIST, GET_CHILD_CHANGE_TIME, OPEN_FOR_READ, READ_EXTENT_PAGE -> false;
      default -> true;
    };
  }
}
