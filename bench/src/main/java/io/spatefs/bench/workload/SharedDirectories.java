package io.spatefs.bench.workload;

import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Directories that all workers use, with Zipf-distributed popularity. */
final class SharedDirectories {
  private final List<SpatePath> paths;
  private final ZipfDistribution popularity;

  SharedDirectories(Layout layout, String purpose) {
    paths = layout.listDirectories(purpose);
    popularity = new ZipfDistribution(paths.size(), layout.zipfExponent());
  }

  /** Makes the directories that belong to {@code shard}. */
  Stream<Operation> createSetup(Shard shard) {
    return IntStream.range(0, paths.size())
        .filter(shard::contains)
        .mapToObj(index -> Operation.of(OperationKind.MKDIRS, paths.get(index)));
  }

  SpatePath getPath(int index) {
    return paths.get(index);
  }

  int drawIndex(RandomGenerator random) {
    return popularity.drawIndex(random);
  }

  SpatePath drawPath(RandomGenerator random) {
    return paths.get(drawIndex(random));
  }
}
