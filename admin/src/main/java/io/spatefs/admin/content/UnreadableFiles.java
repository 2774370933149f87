package io.spatefs.admin.content;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.ScratchTable;
import io.spatefs.admin.task.Problems;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.EntryType;
import io.spatefs.protocol.wire.ProblemGroup;
import io.spatefs.protocol.wire.UnreadableFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects any number of unreadable files on local disk, and names them by path. Thread-safe. */
public final class UnreadableFiles implements AutoCloseable {
  private @Nullable ScratchTable table;

  public synchronized void addFiles(List<UnreadableFile> files) {
    for (UnreadableFile file : files) {
      if (table == null) {
        table = new ScratchTable();
      }
      table.putRow(encodeKey(file.getFileId()), file.toByteString());
    }
  }

  /**
   * Groups the files by problem. Omits those that the root does not reach, such as deleted ones.
   *
   * @param entryScanner passes every entry to its argument, on any threads. It runs only if a file
   *     was added.
   */
  public synchronized List<ProblemGroup> listProblems(
      Consumer<Consumer<StoredEntry>> entryScanner, int maxExamples) throws IOException {
    ScratchTable files = table;
    if (files == null) {
      return List.of();
    }
    Problems problems = new Problems(maxExamples);
    try (PathIndex paths = new PathIndex()) {
      entryScanner.accept(
          entry -> {
            EntryRow attributes = entry.attributes();
            if (attributes.getType() == EntryType.DIRECTORY
                || files.findValue(encodeKey(attributes.getId())) != null) {
              paths.addEntry(entry);
            }
          });
      files.scanPrefix(
          ByteString.EMPTY,
          (_, value) -> {
            UnreadableFile file = Messages.parse(UnreadableFile.parser(), value);
            String path = paths.findPath(file.getFileId());
            if (path != null) {
              problems.addProblem(
                  file.getKind(), () -> Problems.escapeControls(path + ": " + file.getCause()));
            }
          });
    }
    return problems.listGroups();
  }

  private static ByteString encodeKey(long fileId) {
    return ByteString.copyFrom(Longs.toByteArray(fileId));
  }

  @Override
  public synchronized void close() throws IOException {
    if (table != null) {
      table.close();
    }
  }
}
