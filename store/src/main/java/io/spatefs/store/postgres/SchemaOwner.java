package io.spatefs.store.postgres;

import static io.spatefs.store.postgres.PostgresServer.executeSql;

import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.store.StoreException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Identifies the cluster that uses a store. Two clusters would not invalidate each other's caches.
 */
record SchemaOwner(Set<String> keyIds, Set<String> addresses) {
  static SchemaOwner fromSettings(Settings settings) {
    Set<String> addresses = new HashSet<>(settings.getAddresses(Setting.STORE_ADDRESSES));
    if (settings.isSet(Setting.COORDINATOR_ADDRESSES)) {
      addresses.addAll(settings.getAddresses(Setting.COORDINATOR_ADDRESSES));
    }
    return new SchemaOwner(
        ClusterSecret.read(settings.getPath(Setting.SECRET_FILE)).listKeyIds().stream()
            .map(Long::toHexString)
            .collect(Collectors.toSet()),
        addresses);
  }

  /** Records this owner. Only a node that has served the store may bring another secret. */
  void claimSchema(ShardSchema schema, boolean servedBefore) throws SQLException {
    try (Connection connection = schema.server().openTransaction();
        PreparedStatement update =
            connection.prepareStatement(
                schema.qualifySql(
                    """
            UPDATE $shard.format f SET key_ids = own.key_ids, addresses = own.addresses
            FROM (SELECT ?::text[] AS key_ids, ?::text[] AS addresses) own
            WHERE f.key_ids IS NULL OR ((? OR f.key_ids && own.key_ids) AND f.addresses && own.addresses)"""))) {
      // A node must be able to start while the standby is down.
      executeSql(connection, "SET LOCAL synchronous_commit = local");
      update.setArray(1, connection.createArrayOf("text", keyIds.toArray()));
      update.setArray(2, connection.createArrayOf("text", addresses.toArray()));
      update.setBoolean(3, servedBefore);
      if (update.executeUpdate() == 0) {
        throw new StoreException(
            schema.qualifySql(
                "schema $shard belongs to another cluster, with another secret or other addresses; check store.postgres.urls or, if that cluster will never run again, run UPDATE $shard.format SET key_ids = NULL"));
      }
      connection.commit();
    }
  }
}
