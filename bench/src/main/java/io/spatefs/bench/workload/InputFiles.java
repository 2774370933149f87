package io.spatefs.bench.workload;

import io.spatefs.bench.load.Shard;
import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The files that the setup creates. File i is in directory {@code i % directoryCount}. Its mode is
 * a hash of i, so that an answer about another file is detected.
 */
final class InputFiles implements ReadSource {
  private final Layout layout;
  private final SharedDirectories directories;
  private final long nameHashSum;

  InputFiles(Layout layout) {
    this.layout = layout;
    directories = new SharedDirectories(layout, "sample");
    nameHashSum =
        LongStream.range(0, layout.filesPerDirectory())
            .map(index -> Listing.hashName(formatName(index)))
            .sum();
  }

  /** Returns a mode that lets the owner read and write, with other bits from {@code bits}. */
  static int deriveMode(long bits) {
    return 0600 | (int) (bits & 077);
  }

  Stream<Operation> createSetup(Shard shard) {
    return Stream.concat(
        directories.createSetup(shard),
        LongStream.range(0, getFileCount())
            .filter(file -> shard.contains(file % layout.directoryCount()))
            .mapToObj(
                file -> Operation.withMode(OperationKind.CREATE, getPath(file), getMode(file))));
  }

  SharedDirectories getDirectories() {
    return directories;
  }

  long getFileCount() {
    return (long) layout.directoryCount() * layout.filesPerDirectory();
  }

  long drawFile(RandomGenerator random) {
    return random.nextLong(layout.filesPerDirectory()) * layout.directoryCount()
        + directories.drawIndex(random);
  }

  SpatePath getPath(long file) {
    return directories
        .getPath((int) (file % layout.directoryCount()))
        .resolve(formatName(file / layout.directoryCount()));
  }

  @Override
  public Step statFile(RandomGenerator random) {
    long file = drawFile(random);
    return new Step(
        Operation.of(OperationKind.STAT, getPath(file)),
        Check.expectEntry(EntryType.FILE, getMode(file)));
  }

  @Override
  public Step listDirectory(RandomGenerator random) {
    return new Step(
        Operation.of(OperationKind.LIST, directories.drawPath(random)),
        Check.expectListing(layout.filesPerDirectory(), nameHashSum));
  }

  private static int getMode(long file) {
    return deriveMode(HashCommon.mix(file));
  }

  private static String formatName(long index) {
    return "reads-" + index + ".fastq.gz";
  }
}
