package io.spatefs.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.admin.storage.CutRows;
import io.spatefs.admin.storage.KeyRange;
import io.spatefs.admin.storage.LiveRows;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.protocol.wire.Table;
import io.spatefs.store.PartitionLoader;
import io.spatefs.store.ScanPages;
import io.spatefs.store.StoreAdmin;
import io.spatefs.store.StoreCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeRowsTest {
  @Test
  void scansContinueAfterAPageThatEndsAtTheByteLimit(@TempDir Path directory) throws IOException {
    ByteString value = ByteString.copyFrom(new byte[ScanPages.MAX_BYTES / 40]);
    List<ByteString> expectedKeys =
        IntStream.range(100, 200).mapToObj(row -> ByteString.copyFromUtf8("key" + row)).toList();
    try (TestStore store = new TestStore(directory);
        StoreAdmin admin = new StoreAdmin(store.loadSettings())) {
      try (PartitionLoader loader = PartitionLoader.open(admin, 0)) {
        expectedKeys.forEach(key -> loader.addRow(Table.NAMESPACE, key, value));
        loader.commitHeader(ByteString.EMPTY);
      }
      try (StoreCut cut = admin.openCut()) {
        for (NamespaceRows rows : List.of(new CutRows(cut), new LiveRows(admin))) {
          List<ByteString> keys = new ArrayList<>();
          rows.scanRows(
              0, new KeyRange(ByteString.EMPTY, StoreCut.END_KEY), (key, _) -> keys.add(key));
          assertThat(keys).isEqualTo(expectedKeys);
        }
      }
    }
  }
}
