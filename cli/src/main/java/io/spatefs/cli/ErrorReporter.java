package io.spatefs.cli;

import io.spatefs.protocol.config.FileErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an expected failure as one line, and a defect with its stack trace. */
public final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().println(name + ": " + error.getMessage() + " (see '" + name + " --help')");
    if (!UnmatchedArgumentException.printSuggestions(error, command.getErr())
        && !command.getSubcommands().isEmpty()) {
      command.usage(command.getErr());
    }
    return ExitCode.USAGE;
  }

  /** Prints {@code error} on the standard error of {@code command}; returns the exit status. */
  public static int reportFailure(Throwable error, CommandLine command) {
    Throwable cause = unwrapCause(error);
    String message =
        cause instanceof FileSystemException fileError
            ? fileError.getFile() + ": " + FileErrors.getReason(fileError)
            : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof OutOfMemoryError) {
      long heapMebibytes = Runtime.getRuntime().maxMemory() >> 20;
      message =
          "out of memory (%s) with a heap of %d MiB; try SPATE_JAVA_OPTIONS=-Xmx%dm"
              .formatted(message, heapMebibytes, 2 * heapMebibytes);
    }
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    if (!isExpected(cause) || System.getenv("SPATE_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    command.getErr().flush();
    return ExitCode.SOFTWARE;
  }

  private static Throwable unwrapCause(Throwable error) {
    Throwable cause = error.getCause();
    boolean addsNoMessage = cause != null && cause.toString().equals(error.getMessage());
    return cause != null && addsNoMessage ? unwrapCause(cause) : error;
  }

  private static boolean isExpected(Throwable error) {
    return error instanceof IOException
        || error instanceof OutOfMemoryError
        || error instanceof UncheckedIOException
        || error instanceof TimeoutException
        || error instanceof IllegalArgumentException
        || error instanceof IllegalStateException
        || error.getClass().getName().startsWith("io.spatefs.");
  }
}
