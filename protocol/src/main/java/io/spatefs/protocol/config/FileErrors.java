package io.spatefs.protocol.config;

import java.nio.charset.MalformedInputException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;

/** Describes local file errors, many of which the JDK identifies only by their class. */
public final class FileErrors {
  private static final Map<Class<?>, String> REASONS =
      Map.of(
          NoSuchFileException.class, "No such file or directory",
          AccessDeniedException.class, "Permission denied",
          FileAlreadyExistsException.class, "File exists",
          NotDirectoryException.class, "Not a directory",
          DirectoryNotEmptyException.class, "Directory not empty",
          MalformedInputException.class, "Invalid UTF-8");

  private FileErrors() {}

  /** Returns the cause of {@code error}, without the path. */
  public static String getReason(Exception error) {
    String reason =
        error instanceof FileSystemException fileError ? fileError.getReason() : error.getMessage();
    if (error instanceof AccessDeniedException && reason != null) {
      // The JDK gives none, so this one names a remedy.
      return reason;
    }
    return REASONS.getOrDefault(error.getClass(), reason == null ? error.toString() : reason);
  }
}
