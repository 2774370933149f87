package io.spatefs.store.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.config.Settings;
import io.spatefs.store.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf("io.spatefs.testing.PostgresDirectory#isInstalled")
class PrimarySelectorTest {
  private static PrimarySelector createSelector(TestPostgres postgres, Path timelineFile)
      throws IOException {
    return new PrimarySelector(
        Settings.DEFAULTS,
        postgres.getUrl(),
        PostgresServer.SERVING_APPLICATION_NAME,
        timelineFile);
  }

  @Test
  void neverReturnsToTheServerFromBeforeAMajorUpgrade(@TempDir Path directory) throws Exception {
    try (var postgres = new TestPostgres();
        var selector = createSelector(postgres, directory.resolve("timeline"))) {
      postgres.stopServer(TestPostgres.PRIMARY);
      postgres.promoteStandby();
      selector.recordUse(selector.surveyHosts());
      postgres.stopServer(TestPostgres.STANDBY);
      postgres.createPrimary(TestPostgres.SECOND_STANDBY);
      PrimarySelector.Survey upgraded = selector.surveyHosts();
      selector.recordUse(upgraded);

      postgres.startServer(TestPostgres.STANDBY);
      try (var restarted = createSelector(postgres, directory.resolve("timeline"));
          var added = createSelector(postgres, directory.resolve("new"))) {
        assertThat(restarted.surveyHosts().getPrimaryState()).isEqualTo(upgraded.getPrimaryState());
        assertThatThrownBy(added::surveyHosts).hasMessageContaining("are primaries");
        postgres.stopServer(TestPostgres.SECOND_STANDBY);
        assertThatThrownBy(restarted::surveyHosts).hasMessageContaining("has replaced it");
      }
    }
  }
}
