package io.spatefs.bench.target;

import com.google.common.base.Suppliers;
import io.spatefs.client.cache.CacheMode;
import io.spatefs.client.cache.MetadataCache;
import io.spatefs.client.cache.TokenIdentity;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.config.Settings;
import io.spatefs.protocol.security.ClusterSecret;
import io.spatefs.protocol.security.Token;
import io.spatefs.protocol.transport.NettyRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Spate cluster. With the cluster secret, load runs as an ordinary user and the servers are
 * observed. Without it, load runs as the user of the configured token.
 */
public final class SpateTarget implements Target {
  public static final String DEFAULT_USER = "bench";

  private static final Duration TOKEN_LIFETIME = Duration.ofDays(31);

  private final Settings settings;
  private final Token token;
  private final @Nullable ClusterObserver observer;
  private final List<NettyRuntime> runtimes = new ArrayList<>();

  /** Creates a target whose clients retry an operation for {@code timeout}. */
  public SpateTarget(Settings settings, Duration timeout) {
    this(settings, timeout, DEFAULT_USER);
  }

  public SpateTarget(Settings settings, Duration timeout, String user) {
    this.settings = settings.with(Setting.CLIENT_DEADLINE, timeout.toMillis() + "ms");
    if (settings.isSet(Setting.SECRET_FILE)) {
      token =
          ClusterSecret.read(settings.getPath(Setting.SECRET_FILE))
              .issueToken(user, List.of(), false, TOKEN_LIFETIME);
      observer = new ClusterObserver(settings);
    } else {
      token = Token.read(settings.getPath(Setting.TOKEN_FILE));
      observer = null;
    }
  }

  @Override
  public ClientLoop openLoop() {
    NettyRuntime runtime = NettyRuntime.createClient(settings, token);
    runtimes.add(runtime);
    return runtime.callAndWait(
        () -> {
          ClientCore core = new ClientCore(runtime, runtime, settings);
          // Opened on first use: a direct session makes the core fetch whole routing tables.
          Supplier<Session> shared =
              Suppliers.memoize(() -> SpateSession.open(core, ClientMode.DIRECT));
          return new ClientLoop(
              runtime,
              (operation, callback) -> shared.get().execute(operation, callback),
              kind ->
                  kind == ClientKind.NODES
                      ? openNodeSession(runtime)
                      : SpateSession.open(core, ClientMode.LIGHT));
        });
  }

  private Session openNodeSession(NettyRuntime runtime) {
    ClientCore core = new ClientCore(runtime, runtime, settings);
    TokenIdentity identity = TokenIdentity.of(token);
    MetadataCache cache =
        new MetadataCache(
            runtime,
            core,
            CacheMode.getConfigured(settings),
            MetadataCache.getConfiguredBytes(settings),
            () -> identity);
    cache.selectModeByClock();
    return SpateSession.openCached(runtime, core, cache);
  }

  @Override
  public @Nullable ServerSample sampleServers() {
    return observer == null ? null : observer.sampleServers();
  }

  @Override
  public Map<String, Object> measureConditions() {
    Map<String, Object> conditions =
        new HashMap<>(
            Map.of(
                "target",
                "spate",
                "user",
                token.getPrincipal().user(),
                "superuser",
                token.getPrincipal().superuser()));
    try {
      if (observer != null) {
        conditions.put("round_trip_ms", observer.measureRoundTripMillis());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return conditions;
  }

  @Override
  public Map<String, Object> getSampledConditions() {
    return observer == null
        ? Map.of()
        : Map.of("store_commit_ms", observer.getCommitMillis(), "pool", observer.getInitialPool());
  }

  @Override
  public void close() {
    runtimes.forEach(NettyRuntime::close);
    if (observer != null) {
      observer.close();
    }
  }
}
