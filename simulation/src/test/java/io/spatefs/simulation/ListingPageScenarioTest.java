package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.FileNames;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.config.Setting;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.simulation.cluster.ClusterOptions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size and the order of a listing's pages. */
class ListingPageScenarioTest {
  private static final int NAME_COUNT = 600;
  private static final String TARGET = "/target".repeat(2_300);

  @ParameterizedTest
  @ValueSource(strings = {"plain", "split", "hard links", "cold"})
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

    if (layout.equals("cold")) {
      scenario.getOwner(directory).crash();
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
    assertThat(scenario.cluster.getStore().getMaxResultBytes()).isLessThan(5 << 20);
  }

  private static ClientRequest.Builder createSymlink(SpatePath path) {
    return Requests.createSymlink(path, "/target", options -> options.setNamespaceTarget(TARGET));
  }

  /** A caller sees only the escaped names, so a page and its cursor follow their order. */
  @Test
  void listsNamesThatAreNotUtf8InTheByteOrderOfTheReturnedNames() {
    Scenario scenario = new Scenario(ClusterOptions.createDefault(1, 1));
    List<String> names =
        List.of("caf", "caf\0E8", "caf\0E9", "caf\0E9s", "caf\1", "cafe", "café", "caf\uffff");
    assertThat(FileNames.escape("café".getBytes(StandardCharsets.ISO_8859_1))).isIn(names);
    names
        .reversed()
        .forEach(name -> runSuccessfully(scenario.first, createFile(SpatePath.ROOT.resolve(name))));

    List<ByteString> listed = new ArrayList<>();
    for (ClientRequest.Builder request = Requests.list(SpatePath.ROOT, 2); request != null; ) {
      ListingPage page =
          Messages.parse(ListingPage.parser(), scenario.first.runOperation(request).getPage());
      listed.addAll(page.getNamesList());
      request = page.getHasMore() ? Requests.listAfter(SpatePath.ROOT, 2, page) : null;
    }

    assertThat(listed)
        .isSortedAccordingTo(ByteString.unsignedLexicographicalComparator())
        .map(ByteString::toStringUtf8)
        .isEqualTo(names);
  }
}
