package io.spatefs.fuse;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Longs;
import io.spatefs.fuse.libfuse.AccountDatabase;
import java.time.Duration;
import java.util.function.Function;

/** Translates between Spate's user or group names and the host's numeric ids. */
final class IdentityMap {
  static final int NOBODY_ID = 65534;

  private final AccountDatabase database;
  private final String fixedName;
  private final int fixedId;
  private final LoadingCache<String, Integer> idsByName = createCache(this::findId);
  private final LoadingCache<Integer, String> namesById = createCache(this::findName);

  /** {@code fixedName} appears as {@code fixedId}, whatever {@code database} says. */
  IdentityMap(AccountDatabase database, String fixedName, long fixedId) {
    this.database = database;
    this.fixedName = fixedName;
    this.fixedId = (int) fixedId;
  }

  int getId(String name) {
    return name.equals(fixedName) ? fixedId : idsByName.getUnchecked(name);
  }

  /** An id that the host does not know is stored in decimal. */
  String getName(int id) {
    return id == fixedId ? fixedName : namesById.getUnchecked(id);
  }

  private int findId(String name) {
    Long number = Longs.tryParse(name);
    return database.findId(name).orElse(number == null ? NOBODY_ID : number.intValue());
  }

  private String findName(int id) {
    return database.findName(id).orElse(Integer.toUnsignedString(id));
  }

  private static <K, V> LoadingCache<K, V> createCache(Function<K, V> loader) {
    return CacheBuilder.newBuilder()
        .maximumSize(10_000)
        .expireAfterWrite(Duration.ofMinutes(1))
        .build(CacheLoader.from(loader::apply));
  }
}
