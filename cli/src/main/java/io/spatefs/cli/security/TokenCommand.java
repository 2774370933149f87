package io.spatefs.cli.security;

import io.spatefs.protocol.config.ConfigOptions;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.control.ControlClient;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.security.Token;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code spate token}. */
@Command(
    name = "token",
    description = "Issues and revokes user tokens.",
    subcommands = {TokenCommand.Issue.class, TokenCommand.Revoke.class})
public final class TokenCommand {
  @Command(
      name = "issue",
      description = "Signs a token with the cluster secret and prints its id.",
      showDefaultValues = true)
  static final class Issue implements Runnable {
    private static final Duration MAX_LOCAL_CLOCK_LEAD = Duration.ofMinutes(1);

    @Spec CommandSpec spec = CommandSpec.create();
    @Mixin ConfigOptions config = new ConfigOptions();

    @Parameters(
        paramLabel = "USER",
        description = "The user that the token acts as. With --mount, a name for the machine.")
    String user = "";

    @Option(
        names = "--groups",
        split = ",",
        paramLabel = "GROUP",
        description = "The user's groups, primary first. Default: USER.")
    @Nullable List<String> groups;

    @Option(names = "--superuser", description = "Passes every permission check.")
    boolean superuser;

    @Option(
        names = "--mount",
        description =
            "Lets a mount that root starts act for each local user; for root only with --superuser.")
    boolean mount;

    @Option(
        names = "--lifetime",
        defaultValue = "30d",
        paramLabel = "DURATION",
        description = "Time until the token expires.")
    Duration lifetime = Duration.ZERO;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The owner-only file to write. Only a token file is replaced.")
    Path outputFile = Path.of("");

    @Override
    public void run() {
      if (mount && groups != null) {
        throw new ParameterException(
            spec.commandLine(),
            "--groups does not apply to --mount, which uses each caller's groups");
      }
      Settings settings = config.loadSettings();
      ClusterSecret secret = ClusterSecret.read(settings.getPath(Setting.SECRET_FILE));
      if (Files.exists(outputFile)) {
        // Throws for any other content, such as the cluster secret.
        Token.read(outputFile);
      }
      // Tokens expire by the coordinators' median. Without a cluster, the local clock stands for
      // it.
      Optional<Duration> medianOffset = findMedianOffset(settings);
      Duration localLifetime = medianOffset.map(lifetime::plus).orElse(lifetime);
      Token token =
          mount
              ? secret.issueMountToken(user, superuser, localLifetime)
              : secret.issueToken(
                  user, groups == null ? List.of() : groups, superuser, localLifetime);
      if (medianOffset.isEmpty()) {
        // A local clock that is ahead must not lengthen the lifetime.
        token = secret.addNotBefore(token, Instant.now().minus(MAX_LOCAL_CLOCK_LEAD));
      }
      token.write(outputFile);
      spec.commandLine()
          .getOut()
          .printf(
              "Issued token %s for %s, valid until %s.%n",
              token.getClaims().getId(),
              user,
              Instant.ofEpochMilli(token.getClaims().getExpiryMillis()));
    }

    private static Optional<Duration> findMedianOffset(Settings settings) {
      if (!settings.isSet(Setting.COORDINATOR_ADDRESSES)) {
        return Optional.empty();
      }
      try (ControlClient control = new ControlClient(settings)) {
        return control.findMedianOffset();
      }
    }
  }

  @Command(
      name = "revoke",
      description = "Records a token as revoked in the secret file, which closes its connections.")
  static final class Revoke extends SecretUpdate {
    @Parameters(paramLabel = "ID|FILE", description = "The token's id, or its file.")
    String token = "";

    @Override
    ClusterSecret updateSecret(ClusterSecret secret) {
      return secret.revokeToken(
          Files.exists(Path.of(token)) ? Token.read(Path.of(token)).getClaims().getId() : token);
    }
  }
}
