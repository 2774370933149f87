package io.spatefs.interop.hadoop;

import io.spatefs.interop.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.apache.hadoop.fs.contract.ContractOptions;

/** Declares the behavior that the contract suites check. */
public final class SpateContract extends AbstractFSContract implements ContractOptions {
  private static final List<String> FEATURES =
      List.of(
          IS_CASE_SENSITIVE,
          METADATA_UPDATED_ON_HSYNC,
          REJECTS_SEEK_PAST_EOF,
          RENAME_RETURNS_FALSE_IF_DEST_EXISTS,
          RENAME_RETURNS_FALSE_IF_SOURCE_MISSING,
          SUPPORTS_APPEND,
          SUPPORTS_ATOMIC_DIRECTORY_DELETE,
          SUPPORTS_ATOMIC_RENAME,
          SUPPORTS_GETFILESTATUS,
          SUPPORTS_HFLUSH,
          SUPPORTS_HSYNC,
          SUPPORTS_POSITIONED_READABLE,
          SUPPORTS_SEEK,
          SUPPORTS_SETTIMES,
          SUPPORTS_STRICT_EXCEPTIONS,
          SUPPORTS_UNIX_PERMISSIONS,
          TEST_ROOT_TESTS_ENABLED);

  private static FileSystem lastOpened;

  SpateContract(Configuration configuration) {
    super(configuration);
    FEATURES.forEach(feature -> configuration.setBoolean(FS_CONTRACT_KEY + feature, true));
  }

  /** Closes the result of the previous call, because the suites never close a file system. */
  public static FileSystem openFileSystem(Configuration configuration, java.nio.file.Path config)
      throws IOException {
    if (lastOpened != null) {
      lastOpened.close();
    }
    configuration.set("fs.spate.config", config.toString());
    lastOpened = FileSystem.get(URI.create("spate:///"), configuration);
    return lastOpened;
  }

  @Override
  public FileSystem getTestFileSystem() throws IOException {
    return openFileSystem(getConf(), TestCluster.getShared().getOperatorConfig());
  }

  @Override
  public String getScheme() {
    return "spate";
  }

  @Override
  public Path getTestPath() {
    return new Path("/contract");
  }
}
