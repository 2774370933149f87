package io.spatefs.platform.invoker;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The command line of a namenode's JVM. Secrets stay in the files that the configuration names. */
final class NamenodeCommand implements InstanceCommand {
  private static final String MAIN_CLASS = "io.spatefs.namenode.NamenodeMain";

  /** Heap beyond the cache: pending operations, connections and the collector's reserve. */
  private static final int BASE_HEAP_MEBIBYTES = 512;

  private final Path configFile;
  private final List<String> options = new ArrayList<>();

  NamenodeCommand(Settings settings, Path configFile) {
    this.configFile = configFile;
    int cacheMebibytes = settings.getInt(Setting.CACHE_MEBIBYTES, 0, 1 << 20);
    Collections.addAll(
        options,
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Xms32m",
        "-Xmx" + (BASE_HEAP_MEBIBYTES + 2 * cacheMebibytes) + "m",
        "-XX:+UseCompactObjectHeaders",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:-UsePerfData",
        "-XX:ActiveProcessorCount=2");
    List<String> configured =
        settings.isSet(Setting.INSTANCE_JVM_OPTIONS)
            ? List.of(settings.getString(Setting.INSTANCE_JVM_OPTIONS).split("\\s+"))
            : List.of();
    // A later option overrides an earlier one, but the JVM refuses two collectors.
    if (configured.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      Collections.addAll(options, "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=5");
    }
    options.addAll(configured);
  }

  @Override
  public List<String> buildArguments(long instanceId, String address) {
    List<String> arguments = new ArrayList<>();
    arguments.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    arguments.addAll(options);
    Collections.addAll(
        arguments,
        "-cp",
        System.getProperty("java.class.path"),
        MAIN_CLASS,
        configFile.toString(),
        Long.toString(instanceId),
        address);
    return arguments;
  }
}
