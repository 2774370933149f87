package io.spatefs.client;

import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Error handling for the futures of operations. */
public final class Futures {
  private Futures() {}

  /**
   * Continues with {@code handler} if {@code future} fails with a final error other than a refused
   * token.
   */
  public static <T> CompletableFuture<T> recover(
      CompletableFuture<T> future,
      Function<OperationFailedException, CompletableFuture<T>> handler) {
    return future.exceptionallyCompose(
        failure ->
            (failure.getCause() == null ? failure : failure.getCause())
                        instanceof OperationFailedException error
                    && !error.isTokenRefused()
                ? handler.apply(error)
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns the results of {@code futures} in their order, once all have completed. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Waits for {@code future}, and throws its failure with the caller's stack trace. */
  public static <T> T join(CompletableFuture<T> future) throws SpateException {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SpateException failure) {
        failure.fillInStackTrace();
        throw failure;
      }
      throw e;
    }
  }

  /**
   * Starts an operation that parses paths, and fails it with {@code INVALID_PATH} if one is
   * invalid.
   */
  public static <T> CompletableFuture<T> catchInvalidPath(
      Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(createInvalidPathException(e));
    }
  }

  static SpateException createInvalidPathException(IllegalArgumentException cause) {
    return new OperationFailedException(Status.INVALID_PATH, "invalid path: " + cause.getMessage());
  }
}
