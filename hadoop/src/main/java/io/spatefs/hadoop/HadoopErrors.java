package io.spatefs.hadoop;

import static java.util.Objects.requireNonNull;

import io.spatefs.client.SpateException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;

/** Turns failures into the exceptions that HDFS throws. */
final class HadoopErrors {
  interface Action {
    void run() throws IOException;
  }

  private HadoopErrors() {}

  static <T> T callTranslated(Path path, CallableRaisingIOE<T> operation) throws IOException {
    try {
      return operation.apply();
    } catch (UncheckedIOException e) {
      throw translateFailure(path, requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw translateFailure(path, e);
    }
  }

  static void runTranslated(Path path, Action action) throws IOException {
    callTranslated(path, toCallable(action));
  }

  /** For an operation that adds an entry, where a file among the ancestors is a distinct error. */
  static <T> T callCreating(Path path, CallableRaisingIOE<T> operation) throws IOException {
    try {
      return operation.apply();
    } catch (SpateException e) {
      throw switch (e.getStatus()) {
        case NOT_DIRECTORY -> attachCause(new ParentNotDirectoryException(e.getMessage()), e);
        case IS_DIRECTORY -> attachCause(new FileAlreadyExistsException(e.getMessage()), e);
        default -> translateFailure(path, e);
      };
    }
  }

  static void runCreating(Path path, Action action) throws IOException {
    callCreating(path, toCallable(action));
  }

  private static CallableRaisingIOE<Boolean> toCallable(Action action) {
    return () -> {
      action.run();
      return true;
    };
  }

  private static IOException translateFailure(Path path, IOException failure) {
    if (!(failure instanceof SpateException e)) {
      return failure;
    }
    return switch (e.getStatus()) {
      case NOT_FOUND, NOT_DIRECTORY, IS_DIRECTORY, ID_MISMATCH ->
          attachCause(new FileNotFoundException(e.getMessage()), e);
      case ALREADY_EXISTS -> attachCause(new FileAlreadyExistsException(e.getMessage()), e);
      case PERMISSION_DENIED -> attachCause(new AccessControlException(e.getMessage()), e);
      case NOT_EMPTY -> new PathIsNotEmptyDirectoryException(path.toString());
      default -> e;
    };
  }

  private static IOException attachCause(IOException translated, SpateException cause) {
    translated.initCause(cause);
    return translated;
  }
}
