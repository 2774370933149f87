package io.spatefs.fuse;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Longs;
import io.spatefs.fuse.libfuse.AccountDatabase;
import java.time.Duration;

/** Translates between Spate's user or group names and the host's numeric ids. */
final class IdentityMap {
  private static final int NOBODY_ID = 65534;

  private final AccountDatabase database;
  private final String ownName;
  private final int ownId;
  private final LoadingCache<String, Integer> idsByName =
      CacheBuilder.newBuilder()
          .maximumSize(10_000)
          .expireAfterWrite(Duration.ofMinutes(5))
          .build(CacheLoader.from(this::findId));

  /** {@code ownName}, from the token, appears as {@code ownId}, of the user who mounted. */
  IdentityMap(AccountDatabase database, String ownName, long ownId) {
    this.database = database;
    this.ownName = ownName;
    this.ownId = (int) ownId;
  }

  int getId(String name) {
    return name.equals(ownName) ? ownId : idsByName.getUnchecked(name);
  }

  /** An id that the host does not know is stored in decimal. */
  String getName(int id) {
    return id == ownId ? ownName : database.findName(id).orElse(Integer.toUnsignedString(id));
  }

  private int findId(String name) {
    Long number = Longs.tryParse(name);
    return database.findId(name).orElse(number == null ? NOBODY_ID : number.intValue());
  }
}
