package io.spatefs.client.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spatefs.protocol.wire.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterMarkerTest {
  private static final ClusterIdentity UNASSIGNED = ClusterIdentity.getDefaultInstance();
  private static final ClusterIdentity UNBOUND = ClusterIdentity.newBuilder().setId(0xab).build();
  private static final ClusterIdentity BOUND = UNBOUND.toBuilder().setDirectoryBound(true).build();
  private static final List<ClusterIdentity> CLUSTERS =
      List.of(UNASSIGNED, UNBOUND, BOUND, BOUND.toBuilder().setId(1).build());

  @TempDir Path directory = Path.of("");

  @Test
  void unmarkedDirectoryServesOnlyClustersWithoutAMarkedOne() throws IOException {
    assertThat(CLUSTERS)
        .filteredOn(new DirectoryBlobStore(directory).readClusterMarker()::acceptsCluster)
        .containsExactly(UNASSIGNED, UNBOUND);
  }

  @Test
  void markerOfAnOperatorNamesOneCluster() throws IOException {
    Files.writeString(directory.resolve("spate-cluster"), " 00000000000000AB \r\n\r\n");

    assertThat(CLUSTERS)
        .filteredOn(new DirectoryBlobStore(directory).readClusterMarker()::acceptsCluster)
        .containsExactly(UNBOUND, BOUND);
  }

  @Test
  void emptyMarkerIsAnError() throws IOException {
    Files.createFile(directory.resolve("spate-cluster"));

    assertThatThrownBy(() -> new DirectoryBlobStore(directory).readClusterMarker())
        .hasMessageContaining("spate-cluster is malformed");
  }
}
