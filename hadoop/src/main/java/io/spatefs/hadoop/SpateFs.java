package io.spatefs.hadoop;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;

/**
 * The binding for {@code FileContext}: set {@code fs.AbstractFileSystem.spate.impl} to this class.
 */
public final class SpateFs extends DelegateToFileSystem {
  public SpateFs(URI uri, Configuration configuration) throws IOException, URISyntaxException {
    super(
        uri,
        new SpateFileSystem(),
        configuration,
        SpateFileSystem.SCHEME,
        uri.getAuthority() != null);
  }

  @Override
  public void renameInternal(Path source, Path destination, boolean overwrite) throws IOException {
    ((SpateFileSystem) fsImpl)
        .rename(source, destination, overwrite ? Options.Rename.OVERWRITE : Options.Rename.NONE);
  }
}
