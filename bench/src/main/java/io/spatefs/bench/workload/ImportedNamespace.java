package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.synthetic.SyntheticNamespace;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads uniformly from a namespace that {@code spate import --synthetic} loaded at {@code top}. */
public record ImportedNamespace(SyntheticNamespace namespace, SpatePath top) implements ReadSource {
  @Override
  public Step statFile(RandomGenerator random) {
    long index = random.nextLong(1, namespace.getEntryCount());
    EntryRow expected = namespace.getAttributes(index);
    return new Step(
        Operation.of(OperationKind.STAT, getPath(index)),
        Check.expectAttributes(
            actual ->
                actual.getSize() == expected.getSize()
                    ? Check.compareEntry(expected.getType(), expected.getMode(), actual)
                    : "expected size " + expected.getSize() + ", got " + actual.getSize()));
  }

  @Override
  public Step listDirectory(RandomGenerator random) {
    long directory = random.nextLong(namespace.getDirectoryCount());
    long nameHashSum =
        Stream.of(namespace.getSubdirectories(directory), namespace.getFiles(directory))
            .flatMapToLong(range -> LongStream.range(range.start(), range.end()))
            .map(child -> Listing.hashName(namespace.getName(directory, child)))
            .sum();
    return new Step(
        Operation.of(OperationKind.LIST, getPath(directory)),
        Check.expectListing(namespace.getChildCount(directory), nameHashSum));
  }

  private SpatePath getPath(long index) {
    return index == 0 ? top : top.resolve(namespace.getPath(index).substring(1));
  }
}
