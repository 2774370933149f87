package io.spatefs.interop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

record MountDriver(Path mountPoint) implements NamespaceDriver {
  @Override
  public void writeFile(String path, byte[] content) throws IOException {
    Files.write(resolvePath(path), content);
  }

  @Override
  public byte[] readFile(String path) throws IOException {
    return Files.readAllBytes(resolvePath(path));
  }

  @Override
  public long getSize(String path) throws IOException {
    return Files.size(resolvePath(path));
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    try (Stream<Path> children = Files.list(resolvePath(directory))) {
      return children.map(child -> child.getFileName().toString()).toList();
    }
  }

  @Override
  public void renameEntry(String source, String destination) throws IOException {
    Files.move(resolvePath(source), resolvePath(destination), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteEntry(String path) throws IOException {
    Files.delete(resolvePath(path));
  }

  private Path resolvePath(String path) {
    return mountPoint.resolve(path.substring(1));
  }
}
