package io.spatefs.store.postgres;

import static io.spatefs.store.postgres.PostgresServer.queryText;

import com.google.common.net.HostAndPort;
import io.spatefs.store.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Detects a running copy of a cluster on another machine, which has the same {@link SchemaOwner} if
 * the addresses are loopback addresses. Each session holds a shared advisory lock on both hashes.
 */
record LoopbackGuard(int addressHash, int machineHash) {
  /** Returns null unless {@code address} is a loopback address. */
  static @Nullable LoopbackGuard createGuard(String address) throws IOException {
    if (!InetAddress.getByName(HostAndPort.fromString(address).getHost()).isLoopbackAddress()) {
      return null;
    }
    // Each network namespace has its own loopback interface.
    String machine =
        Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
            + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    return new LoopbackGuard(
        address.hashCode() & Integer.MAX_VALUE, machine.hashCode() & Integer.MAX_VALUE);
  }

  String formatLockSql() {
    return "SELECT pg_advisory_lock_shared(%s, %s)".formatted(addressHash, machineHash);
  }

  void requireNoRemoteSession(ShardSchema schema) throws SQLException {
    try (Connection connection = schema.server().borrowConnection()) {
      // A session that waits for a standby outlives its client.
      String sessions =
          queryText(
              connection,
              """
              SELECT string_agg(concat_ws(' from ', pid, host(client_addr)), ', ')
              FROM pg_locks JOIN pg_stat_activity USING (pid)
              WHERE locktype = 'advisory' AND objsubid = 2 AND classid = %s AND objid <> %s
                AND datname = current_database() AND wait_event IS DISTINCT FROM 'SyncRep'"""
                  .formatted(addressHash, machineHash));
      if (!sessions.isEmpty()) {
        throw new StoreException(
            schema.qualifySql(
                "schema $shard is in use by a store node with this loopback address on another machine, or from before a reboot; check store.postgres.urls, or stop that cluster and end its sessions: "
                    + sessions));
      }
    }
  }
}
