package io.spatefs.store.postgres;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.spatefs.protocol.config.Settings;
import io.spatefs.store.postgres.PostgresHost.Role;
import io.spatefs.store.postgres.PostgresHost.State;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the current primary among the hosts of a URL. A deposed primary is writable too, and does
 * not know that it is deposed, so only the other hosts can tell. Thread-safe.
 */
final class PrimarySelector implements AutoCloseable {
  private static final Pattern HOST_LIST = Pattern.compile("(jdbc:postgresql://)([^/?]*)(.*)");

  private final List<PostgresHost> hosts;
  private final TimelineFile usedTimeline;

  /** The last answers of the hosts that were primaries then. Stopping one does not undo that. */
  private final Map<PostgresHost, State> knownPrimaries = new ConcurrentHashMap<>();

  /** The states of all hosts, and the one that is the current primary. */
  record Survey(Map<PostgresHost, State> states, PostgresHost primary) {
    State getPrimaryState() {
      return Objects.requireNonNull(states.get(primary));
    }

    List<PostgresHost> listHosts(Role role) {
      return List.copyOf(Maps.filterValues(states, state -> state.role() == role).keySet());
    }
  }

  PrimarySelector(Settings settings, String url, String applicationName, Path timelineFile)
      throws IOException {
    Matcher parts = HOST_LIST.matcher(url);
    Stream<String> urls =
        parts.matches()
            ? Splitter.on(',')
                .splitToStream(parts.group(2))
                .distinct()
                .map(host -> parts.group(1) + host + parts.group(3))
            : Stream.of(url);
    hosts = urls.map(hostUrl -> new PostgresHost(settings, hostUrl, applicationName)).toList();
    usedTimeline = new TimelineFile(timelineFile);
  }

  /** Asks all hosts, and throws unless one primary has a later timeline than any other. */
  Survey surveyHosts() throws SQLException {
    Map<PostgresHost, State> states = new LinkedHashMap<>();
    Maps.toMap(hosts, PostgresHost::fetchState)
        .forEach(
            (host, state) -> states.put(host, usedTimeline.excludeReplacedSystem(state.join())));
    states.forEach(
        (host, state) -> {
          if (state.role() == Role.PRIMARY) {
            knownPrimaries.put(host, state);
          } else if (state.role() == Role.STANDBY) {
            knownPrimaries.remove(host);
          }
        });
    Survey survey =
        new Survey(
            states,
            states.entrySet().stream()
                .filter(host -> host.getValue().role() == Role.PRIMARY)
                .max(Comparator.comparingLong(host -> host.getValue().timeline().number()))
                .orElseThrow(
                    () ->
                        new SQLException(
                            "PostgreSQL has no primary: "
                                + Maps.transformValues(states, State::detail)))
                .getKey());
    State selected = survey.getPrimaryState();
    usedTimeline.requireCurrent(selected.timeline());
    for (var other : states.entrySet()) {
      State known = knownPrimaries.getOrDefault(other.getKey(), selected);
      boolean later =
          known.timeline().systemId() == selected.timeline().systemId()
              && known.timeline().number() > selected.timeline().number();
      // The timelines of two systems have no order.
      State rival = other.getValue();
      boolean tied =
          rival.role() == Role.PRIMARY
              && !rival.equals(selected)
              && (rival.timeline().systemId() != selected.timeline().systemId()
                  || rival.timeline().number() == selected.timeline().number());
      if (later || tied) {
        throw new SQLException(
            "both %s and %s are primaries of PostgreSQL; make one a standby, or remove it from store.postgres.urls"
                .formatted(survey.primary, other.getKey()));
      }
    }
    return survey;
  }

  /** Must precede each acknowledgement, so that a restart cannot return to an earlier primary. */
  void recordUse(Survey survey) throws SQLException {
    usedTimeline.recordUse(survey);
  }

  /** Returns the hosts of unknown role that may have been promoted. */
  List<PostgresHost> listSilentStandbys(Survey survey) {
    return Stream.concat(
            survey.listHosts(Role.UNKNOWN).stream().filter(host -> !usedTimeline.wasPrimary(host)),
            survey.listHosts(Role.RECOVERING).stream())
        .toList();
  }

  @Override
  public void close() {
    hosts.forEach(PostgresHost::close);
  }
}
