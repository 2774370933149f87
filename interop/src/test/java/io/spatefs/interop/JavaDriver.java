package io.spatefs.interop;

import io.spatefs.client.DirectoryEntry;
import io.spatefs.client.SpateClient;
import io.spatefs.client.content.FileContents;
import io.spatefs.client.content.OpenFile;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

final class JavaDriver implements NamespaceDriver {
  final SpateClient client;
  final FileContents contents;

  JavaDriver(Path config) {
    this(SpateClient.connect(config), config);
  }

  JavaDriver(SpateClient client, Path config) {
    this.client = client;
    contents = new FileContents(client, Settings.load(config));
  }

  static byte[] readAllBytes(OpenFile file) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) file.getSize());
    file.read(buffer, 0);
    return buffer.array();
  }

  @Override
  public void writeFile(String path, byte[] content) throws IOException {
    try (OpenFile file = contents.create(path, 0644, true)) {
      file.append(ByteBuffer.wrap(content));
    }
  }

  @Override
  public byte[] readFile(String path) throws IOException {
    try (OpenFile file = contents.openForRead(path)) {
      return readAllBytes(file);
    }
  }

  @Override
  public long getSize(String path) throws IOException {
    return client.stat(path).getSize();
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    return client.list(directory).stream().map(DirectoryEntry::name).toList();
  }

  @Override
  public void renameEntry(String source, String destination) throws IOException {
    client.rename(source, destination);
  }

  @Override
  public void deleteEntry(String path) throws IOException {
    client.delete(path);
  }

  @Override
  public void close() {
    contents.close();
    client.close();
  }
}
