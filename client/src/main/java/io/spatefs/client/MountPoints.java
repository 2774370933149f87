package io.spatefs.client;

import io.spatefs.protocol.config.ConfigurationException;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Directories of a host's file system that stand for directories of the namespace: mounts, and the
 * source of an import. An absolute link target below one is translated before it is followed.
 *
 * @param namespacePaths by the absolute path on the host
 * @param mountedPaths likewise, for the mounts alone
 */
public record MountPoints(Map<String, String> namespacePaths, Map<String, String> mountedPaths) {
  private static final long LIFETIME_NANOS = 1_000_000_000;
  private static final Path MOUNT_TABLE = Path.of("/proc/self/mountinfo");
  private static final Pattern MOUNT_LINE =
      Pattern.compile("(?m)^\\S+ \\S+ \\S+ (\\S+) (\\S+) .* - fuse\\.spate (\\S+) ");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  public MountPoints(Map<String, String> namespacePaths) {
    this(namespacePaths, Map.of());
  }

  /** Returns the name under which a mount of this cluster appears in the mount table. */
  public static String getSourceName(Settings settings) {
    return settings.getAddresses(Setting.COORDINATOR_ADDRESSES).get(0);
  }

  /**
   * Supplies the setting {@code mount.points} and this machine's mounts of the same cluster, as of
   * at most a second ago.
   */
  public static Supplier<MountPoints> watch(Settings settings) {
    // Reports a malformed setting now, and not at the first absolute link.
    parse(settings, "");
    return new Supplier<>() {
      private @Nullable MountPoints current;
      private long loadNanos;

      @Override
      public synchronized MountPoints get() {
        if (current == null || System.nanoTime() - loadNanos > LIFETIME_NANOS) {
          current = load(settings);
          loadNanos = System.nanoTime();
        }
        return current;
      }
    };
  }

  private static MountPoints load(Settings settings) {
    try {
      return parse(
          settings,
          Files.exists(MOUNT_TABLE)
              ? new String(Files.readAllBytes(MOUNT_TABLE), StandardCharsets.UTF_8)
              : "");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + MOUNT_TABLE, e);
    }
  }

  static MountPoints parse(Settings settings, String mountTable) {
    Map<String, String> paths = new HashMap<>();
    for (Matcher line = MOUNT_LINE.matcher(mountTable); line.find(); ) {
      if (settings.getAddresses(Setting.COORDINATOR_ADDRESSES).contains(line.group(3))) {
        paths.put(unescapeField(line.group(2)), unescapeField(line.group(1)));
      }
    }
    Map<String, String> mountedPaths = Map.copyOf(paths);
    if (settings.isSet(Setting.MOUNT_POINTS)) {
      for (String item : settings.getString(Setting.MOUNT_POINTS).split("\\s*,\\s*", -1)) {
        String[] fields = item.split("\\s*=\\s*(?=/)", 2);
        if (!item.startsWith("/")) {
          throw new ConfigurationException(
              "mount.points has '" + item + "'; expected /HOST_PATH or /HOST_PATH=/PATH");
        }
        paths.put(fields[0], fields.length == 2 ? fields[1] : "/");
      }
    }
    return new MountPoints(paths, mountedPaths);
  }

  /** Returns the path in the namespace of a target below a mount point, and "" for any other. */
  public String findNamespaceTarget(String target) {
    if (!target.startsWith("/")) {
      return "";
    }
    List<String> names = splitNames(target);
    return namespacePaths.keySet().stream()
        .filter(hostPath -> startsWith(names, splitNames(hostPath)))
        .max(Comparator.comparingInt(hostPath -> splitNames(hostPath).size()))
        .map(
            hostPath ->
                namespacePaths.get(hostPath)
                    + "/"
                    + String.join("/", names.subList(splitNames(hostPath).size(), names.size())))
        .map(path -> path.replaceAll("/+", "/").replaceFirst("(?<=.)/$", ""))
        .orElse("");
  }

  /** Like {@link #findNamespaceTarget}, only for a target that this host resolves in a mount. */
  public String findMountedTarget(String target) {
    return new MountPoints(mountedPaths).findNamespaceTarget(target);
  }

  private static boolean startsWith(List<String> names, List<String> prefix) {
    return prefix.size() <= names.size() && names.subList(0, prefix.size()).equals(prefix);
  }

  private static List<String> splitNames(String path) {
    return Arrays.stream(path.split("/"))
        .filter(name -> !name.isEmpty() && !name.equals("."))
        .toList();
  }

  private static String unescapeField(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
