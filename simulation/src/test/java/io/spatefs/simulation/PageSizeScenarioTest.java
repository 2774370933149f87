package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.simulation.cluster.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page of a listing fits a frame, however large its entries are. */
class PageSizeScenarioTest {
  private static final int NAME_COUNT = 600;
  private static final String TARGET = "/target".repeat(2_300);

  @ParameterizedTest
  @ValueSource(strings = {"plain", "split", "hard links"})
  void endsAPageAtAByteLimit(String layout) {
    Scenario scenario =
        new Scenario(
            ClusterOptions.createDefault(2, 4)
                .withSetting(Setting.SPLIT_RATE, layout.equals("split") ? 5 : 0));
    SpatePath directory = scenario.makeDirectory(SpatePath.parse("/links"));
    SpatePath original = SpatePath.parse("/original");
    runSuccessfully(scenario.first, createSymlink(original));
    List<String> expectedNames =
        IntStream.range(0, NAME_COUNT).mapToObj("%03d"::formatted).toList();
    for (String name : expectedNames) {
      SpatePath path = directory.resolve(name);
      runSuccessfully(
          scenario.first,
          layout.equals("hard links") ? Requests.link(original, path) : createSymlink(path));
    }

    List<String> names = new ArrayList<>();
    ListingPage page;
    do {
      ByteString startAfter = ByteString.copyFromUtf8(names.isEmpty() ? "" : names.getLast());
      page =
          Messages.parse(
              ListingPage.parser(),
              scenario.second.runOperation(Requests.list(directory, 1_000, startAfter)).getPage());
      assertThat(page.getSerializedSize()).isLessThan(5 << 20);
      page.getNamesList().forEach(name -> names.add(name.toStringUtf8()));
    } while (page.getHasMore());

    assertThat(names).isEqualTo(expectedNames);
  }

  private static ClientRequest.Builder createSymlink(SpatePath path) {
    return Requests.createSymlink(path, "/target", options -> options.setNamespaceTarget(TARGET));
  }
}
