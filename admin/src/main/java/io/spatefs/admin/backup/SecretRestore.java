package io.spatefs.admin.backup;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.security.ClusterSecret;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds a backup's keys to the secret {@code file}, with every revocation that can be found. */
record SecretRestore(BackupDirectory backup, Path file, PrintWriter output) {
  void mergeSecret() throws IOException {
    // The latest generation has the keys of every token that the backup knows of.
    Generation latest = backup.openGeneration(null);
    List<String> savedLines = latest.manifest().secret();
    if (savedLines.isEmpty()) {
      return;
    }
    ClusterSecret saved = ClusterSecret.parse(savedLines);
    Path originalFile = latest.findSecretPath();
    ClusterSecret original = findOriginalSecret(originalFile, saved);
    List<ClusterSecret> sources = readSavedSecrets();
    if (original != null) {
      sources.add(original);
    }
    ClusterSecret current = ClusterSecret.read(file);
    if (!mergeSources(current, sources).formatLines().equals(current.formatLines())) {
      ClusterSecret.updateFile(file, secret -> mergeSources(secret, sources));
      output.printf(
          "added the backup's keys to %s, which keeps tokens valid; copy it to any other server machines%n",
          file);
    }
    if (original != null) {
      output.printf("kept the revocations in %s%n", originalFile);
    }
    output.printf(
        "warning: tokens that were revoked and keys that were retired after %s are valid again%s; repeat 'spate token revoke' or 'spate secret rotate --retire' before starting the cluster%n",
        latest.manifest().startTime(), original == null ? "" : ", unless that file records them");
    if (sources.stream().anyMatch(current::isSigningKeyRetiredBy)) {
      output.printf(
          "warning: %s signs with a key that the original cluster has retired; run 'spate secret rotate', issue new tokens, and repeat it with --retire%n",
          file);
    }
  }

  /** Takes keys from the first of {@code sources}, and revocations from all. */
  private static ClusterSecret mergeSources(ClusterSecret secret, List<ClusterSecret> sources) {
    ClusterSecret merged = secret.mergeSecret(sources.getFirst());
    for (ClusterSecret source : sources) {
      merged = merged.mergeRevocations(source);
    }
    return merged;
  }

  /** Returns the latest first. It may come from a machine that had missed a revocation. */
  private List<ClusterSecret> readSavedSecrets() throws IOException {
    List<ClusterSecret> secrets = new ArrayList<>();
    for (Path directory : backup.listGenerations().descendingMap().values()) {
      try {
        List<String> lines = Manifest.readFrom(directory).secret();
        if (!lines.isEmpty()) {
          secrets.add(ClusterSecret.parse(lines));
        }
      } catch (IOException | IllegalArgumentException e) {
        output.printf(
            "warning: cannot read the revocations in %s: %s%n", directory, e.getMessage());
      }
    }
    return secrets;
  }

  /** Returns null unless {@code path} holds a version of the {@code saved} secret. */
  private static @Nullable ClusterSecret findOriginalSecret(
      @Nullable Path path, ClusterSecret saved) {
    if (path == null || !Files.isRegularFile(path)) {
      return null;
    }
    try {
      ClusterSecret secret = ClusterSecret.read(path);
      return Collections.disjoint(secret.listKeyIds(), saved.listKeyIds()) ? null : secret;
    } catch (ConfigurationException _) {
      return null;
    }
  }
}
