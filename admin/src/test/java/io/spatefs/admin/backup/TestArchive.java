package io.spatefs.admin.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds and damages the copies in the backup directory {@code root}. */
public record TestArchive(Path root) {
  /** A copy starts at {@code offset} of {@code file}. */
  public record Copy(long fileId, Path file, long offset) {
    public void flipFirstBit() throws IOException {
      flipBit(file, offset);
    }
  }

  public static void flipBit(Path file, long offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) offset] ^= 1;
    Files.delete(file);
    Files.write(file, bytes);
  }

  public List<Copy> listCopies() throws IOException {
    List<Copy> copies = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        ObjectId id = ObjectId.parseName(String.valueOf(file.getFileName()));
        if (id != null) {
          copies.add(new Copy(id.fileId(), file, 0));
        } else if (file.toString().endsWith(PackFile.SUFFIX)) {
          try (PackFile pack = new PackFile(file)) {
            pack.getEntries()
                .forEach(entry -> copies.add(new Copy(entry.id().fileId(), file, entry.offset())));
          }
        }
      }
    }
    return copies;
  }

  public Copy findCopy(long fileId) throws IOException {
    return listCopies().stream().filter(copy -> copy.fileId() == fileId).findAny().orElseThrow();
  }

  /** Deletes a packed copy, and keeps the others of its pack. */
  public void deleteCopy(long fileId) throws IOException {
    Path file = findCopy(fileId).file();
    PackWriter writer = new PackWriter(file.resolveSibling(""), root.resolve("pack.tmp"));
    try (PackFile pack = new PackFile(file)) {
      for (PackFile.Entry entry : pack.getEntries()) {
        if (entry.id().fileId() != fileId) {
          writer.addObject(entry.id(), pack.readObject(entry));
        }
      }
    }
    writer.flushPack();
    Files.delete(file);
  }
}
