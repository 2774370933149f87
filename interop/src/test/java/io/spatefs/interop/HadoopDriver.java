package io.spatefs.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

final class HadoopDriver implements NamespaceDriver {
  final FileSystem fileSystem;

  HadoopDriver(String configFile) throws IOException {
    Configuration configuration = new Configuration();
    configuration.set("fs.spate.config", configFile);
    fileSystem = FileSystem.newInstance(URI.create("spate:///"), configuration);
  }

  @Override
  public void writeFile(String path, byte[] content) throws IOException {
    try (OutputStream output = fileSystem.create(new Path(path))) {
      output.write(content);
    }
  }

  @Override
  public byte[] readFile(String path) throws IOException {
    try (InputStream input = fileSystem.open(new Path(path))) {
      return input.readAllBytes();
    }
  }

  @Override
  public long getSize(String path) throws IOException {
    return fileSystem.getFileStatus(new Path(path)).getLen();
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    List<String> names = new ArrayList<>();
    for (var statuses = fileSystem.listStatusIterator(new Path(directory)); statuses.hasNext(); ) {
      names.add(statuses.next().getPath().getName());
    }
    return names;
  }

  @Override
  public void renameEntry(String source, String destination) throws IOException {
    assertThat(fileSystem.rename(new Path(source), new Path(destination))).isTrue();
  }

  @Override
  public void deleteEntry(String path) throws IOException {
    assertThat(fileSystem.delete(new Path(path), false)).isTrue();
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
  }
}
