package io.spatefs.platform.local;

import io.spatefs.protocol.config.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A kind of process that a {@link LocalCluster} starts. The invoker starts the namenodes. */
public enum Role {
  STORE("store", Setting.STORE_ADDRESSES, 0),
  COORDINATOR("coordinator", Setting.COORDINATOR_ADDRESSES, 3),
  INVOKER("invoker", Setting.INVOKER_ADDRESSES, 6),
  /** Deletes the bytes of deleted files. It is a client, and has no address. */
  COLLECTOR("collector", null, 0);

  /** The roles that listen on an address. */
  public static final List<Role> SERVERS = List.of(STORE, COORDINATOR, INVOKER);

  private final String commandName;
  private final @Nullable Setting addressSetting;
  private final int portOffset;

  Role(String commandName, @Nullable Setting addressSetting, int portOffset) {
    this.commandName = commandName;
    this.addressSetting = addressSetting;
    this.portOffset = portOffset;
  }

  /** Returns the subcommand of {@code spate} that runs this role. */
  public String getCommandName() {
    return commandName;
  }

  public Setting getAddressSetting() {
    return Objects.requireNonNull(addressSetting, "role " + commandName + " has no address");
  }

  /** Returns the distance from the base port to this role's first port on a machine. */
  public int getPortOffset() {
    return portOffset;
  }

  /** Returns the arguments of {@code spate} for one process, without {@code --config}. */
  public List<String> buildArguments(int index, String address, Path dataDirectory) {
    return switch (this) {
      case STORE -> List.of(commandName, "run", "--address=" + address, "--dir=" + dataDirectory);
      case COLLECTOR -> List.of(commandName);
      case COORDINATOR -> List.of(commandName, "--index=" + index);
      case INVOKER -> List.of(commandName, "--index=" + index, "--dir=" + dataDirectory);
    };
  }
}
