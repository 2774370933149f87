package io.spatefs.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumableSnapshotStorageTest {
  @Test
  void keepsOnlyCompleteTableFiles(@TempDir Path directory) throws IOException {
    var storage = new ResumableSnapshotStorage(directory.toString(), new RaftOptions());
    var interrupted = (LocalSnapshotWriter) storage.create(false);
    Path download = Path.of(interrupted.getPath());
    for (String name : List.of("complete.sst", "truncated.sst", "missing.sst", "CURRENT")) {
      ResumableSnapshotStorage.addFile(
          interrupted, Files.writeString(download.resolve(name), "content"), new UUID(0, 1));
    }
    Files.writeString(download.resolve("truncated.sst"), "con");
    Files.writeString(download.resolve("unlisted.sst"), "con");
    Files.delete(download.resolve("missing.sst"));
    interrupted.sync();
    interrupted.setError(RaftError.ECANCELED, "cancelled");
    interrupted.close();

    assertThat(storage.create(false).listFiles()).containsExactly("complete.sst");
    assertThat(download.toFile().list())
        .containsOnly("complete.sst", Snapshot.JRAFT_SNAPSHOT_META_FILE);
    assertThat(storage.create().listFiles()).isEmpty();
    assertThat(download).isEmptyDirectory();
  }
}
