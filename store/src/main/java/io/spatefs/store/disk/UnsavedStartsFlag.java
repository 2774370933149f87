package io.spatefs.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records that the identity file lacks a start of a peer. The flag is the name of an empty file,
 * because a rename succeeds on a full disk. Not thread-safe.
 */
final class UnsavedStartsFlag {
  private final Path clearedFile;
  private final Path raisedFile;
  private boolean raised;

  UnsavedStartsFlag(Path directory) {
    clearedFile = directory.resolve("starts.saved");
    raisedFile = directory.resolve("starts.unsaved");
  }

  /** Returns whether the stored flag is raised. */
  boolean loadFlag() throws IOException {
    if (!Files.notExists(raisedFile)) {
      raiseFlag();
    } else if (Files.notExists(clearedFile)) {
      try {
        DurableFiles.replaceFile(clearedFile, new byte[0]);
      } catch (IOException _) {
        // The node must start on a full disk. raiseFlag then fails.
      }
    }
    return raised;
  }

  boolean isRaised() {
    return raised;
  }

  void raiseFlag() throws IOException {
    if (!raised) {
      // An earlier call may have failed after its rename.
      DurableFiles.renamePath(Files.exists(raisedFile) ? raisedFile : clearedFile, raisedFile);
      raised = true;
    }
  }

  void clearFlag() throws IOException {
    if (raised) {
      raised = false;
      DurableFiles.renamePath(raisedFile, clearedFile);
    }
  }
}
