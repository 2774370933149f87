package io.spatefs.cli.security;

import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.security.ClusterSecret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that rewrites the secret file. */
abstract class SecretUpdate implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ConfigOptions config = new ConfigOptions();

  abstract ClusterSecret updateSecret(ClusterSecret secret);

  @Override
  public Integer call() throws IOException {
    Path file = config.loadSettings().getPath(Setting.SECRET_FILE).toRealPath();
    ClusterSecret.updateFile(file, this::updateSecret);
    spec.commandLine()
        .getOut()
        .printf(
            "Updated %s. Copy it to the other server machines; servers reload it every second.%n",
            file);
    return 0;
  }
}
