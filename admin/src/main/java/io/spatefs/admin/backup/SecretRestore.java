package io.spatefs.admin.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.security.ClusterSecret;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Adds a backup's keys to the secret {@code file}, with every revocation that can be found. */
record SecretRestore(BackupDirectory backup, Path file, PrintWriter output) {
  private static final String UNKNOWN_REVOCATIONS =
      "its secret file is gone or may have been replaced since the backup, so revoked tokens could be valid again";

  /**
   * @param omitKeys adds no key. The file may have the original's already
   * @param keepTokens accepts that the revocations since the backup are unknown
   */
  void mergeSecret(boolean omitKeys, boolean keepTokens) throws IOException {
    Generation latest = backup.openLatestReadable();
    List<Manifest> manifests = readManifests();
    List<SecretVersion> versions =
        new ArrayList<>(manifests.stream().map(SecretRestore::getVersion).toList());
    Optional<ClusterSecret> saved =
        manifests.stream()
            .map(Manifest::secret)
            .filter(lines -> !omitKeys && !lines.isEmpty())
            .findFirst()
            .map(ClusterSecret::parse);
    boolean hasOriginalKey =
        versions.stream().anyMatch(SecretVersion.readFrom(file)::sharesKeyWith);
    if (saved.isEmpty() && !hasOriginalKey) {

      return;
    }
    SecretVersion original = findOriginalVersion(latest.findSecretPath());
    // A changed file may descend from a reinstalled copy, which lacks some revocations.
    boolean complete =
        !original.equals(SecretVersion.UNKNOWN) && original.equals(versions.getFirst());
    if (!complete && !keepTokens) {
      checkArgument(
          !hasOriginalKey,
          "secret.file has a key of the original, but %s; use a new secret.file and issue new tokens, or pass --keep-tokens",
          UNKNOWN_REVOCATIONS);
      output.printf(
          "warning: no token of the original is valid, because %s; issue new tokens, or repeat the restore with --keep-tokens before starting the cluster%n",
          UNKNOWN_REVOCATIONS);
      return;
    }
    if (versions.stream().anyMatch(original::sharesKeyWith)) {
      versions.add(original);
    }

    UnaryOperator<ClusterSecret> merge =
        secret -> {
          ClusterSecret merged = saved.map(secret::mergeSecret).orElse(secret);
          for (SecretVersion version : versions) {
            merged = version.addRevocationsTo(merged);
          }
          return merged;
        };
    ClusterSecret current = ClusterSecret.read(file);
    if (!merge.apply(current).formatLines().equals(current.formatLines())) {
      ClusterSecret.updateFile(file, merge);
      output.printf(
          "added the backup's keys or revocations to %s; copy it to any other server machines%n",
          file);
    }
    if (versions.contains(original) && !original.equals(SecretVersion.UNKNOWN)) {
      output.printf("kept the revocations in %s%n", latest.findSecretPath());
    }
    if (!complete) {
      output.printf(
          "warning: tokens that were revoked and keys that were retired after %s are valid again unless the secret file records them; repeat 'spate token revoke' or 'spate secret rotate --retire' before starting the cluster%n",
          manifests.stream()
              .filter(
                  manifest ->
                      !manifest.secret().isEmpty()
                          || !manifest.secretVersion().equals(SecretVersion.UNKNOWN))
              .map(Manifest::startTime)
              .findFirst()
              .orElse("secret.file was copied"));
    }
    String retirement = "retired." + SecretVersion.describeSecret(current, "").keyIds().getFirst();
    if (versions.stream().anyMatch(version -> version.revocations().contains(retirement))) {
      output.printf(
          "warning: %s signs with a key that the original cluster has retired; run 'spate secret rotate', issue new tokens, and repeat it with --retire%n",
          file);
    }
  }

  private static SecretVersion getVersion(Manifest manifest) {
    if (!manifest.secretVersion().equals(SecretVersion.UNKNOWN)) {
      return manifest.secretVersion();
    }
    return manifest.secret().isEmpty()
        ? new SecretVersion(manifest.origin().keyIds(), List.of(), "")
        : SecretVersion.describeSecret(ClusterSecret.parse(manifest.secret()), "");
  }

  /** Returns the latest first. It may come from a machine that had missed a revocation. */
  private List<Manifest> readManifests() throws IOException {
    List<Manifest> manifests = new ArrayList<>();
    for (Path directory : backup.listGenerations().descendingMap().values()) {
      try {
        Manifest manifest = Manifest.readFrom(directory);
        var _ = getVersion(manifest);
        manifests.add(manifest);
      } catch (IOException | IllegalArgumentException e) {
        output.printf(
            "warning: cannot read the revocations in %s: %s%n", directory, e.getMessage());
      }
    }
    return manifests;
  }

  private static SecretVersion findOriginalVersion(@Nullable Path path) {
    try {
      return path != null && Files.isRegularFile(path)
          ? SecretVersion.readFrom(path)
          : SecretVersion.UNKNOWN;
    } catch (IOException | ConfigurationException _) {
      return SecretVersion.UNKNOWN;
    }
  }
}
