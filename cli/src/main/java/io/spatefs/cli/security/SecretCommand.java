package io.spatefs.cli.security;

import io.spatefs.protocol.security.ClusterSecret;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spate secret}. */
@Command(
    name = "secret",
    description = "Generates and rotates the cluster secret.",
    subcommands = {SecretCommand.Generate.class, SecretCommand.Rotate.class})
public final class SecretCommand {
  @Command(name = "generate", description = "Writes the secret of a new cluster.")
  static final class Generate implements Runnable {
    @Parameters(paramLabel = "FILE", description = "The owner-only file to create.")
    Path file = Path.of("");

    @Override
    public void run() {
      if (Files.exists(file)) {
        throw new IllegalArgumentException(
            file + " exists; use 'spate secret rotate' to change it");
      }
      ClusterSecret.generate().write(file);
    }
  }

  @Command(
      name = "rotate",
      description = {
        "Adds a key that signs from now on. Previous keys and their tokens stay valid.",
        "Once every server has the new file and every user a new token, run it with --retire."
      })
  static final class Rotate extends SecretUpdate {
    @Option(
        names = "--retire",
        description = "Removes all keys but the newest, instead of adding one.")
    boolean retire;

    @Override
    ClusterSecret updateSecret(ClusterSecret secret) {
      return retire ? secret.retirePreviousKeys() : secret.addKey();
    }
  }
}
