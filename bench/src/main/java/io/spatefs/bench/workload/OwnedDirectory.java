package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Listing;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.EntryType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** A directory of files that only one worker changes, so that its listing is known. */
final class OwnedDirectory {
  private record NamedFile(String name, OwnedEntry entry) {}

  private final OwnedEntry entry = new OwnedEntry(EntryType.DIRECTORY);
  private final List<NamedFile> files = new ArrayList<>();
  private SpatePath path;
  private int usedNameCount;
  private long nameHashSum;
  private String missingName = "part-0.tmp";

  OwnedDirectory(SpatePath path) {
    this.path = path;
  }

  boolean isEmpty() {
    return files.isEmpty();
  }

  Step makeDirectory() {
    return entry.createAt(path);
  }

  Step renameDirectory(SpatePath destination) {
    Step step = entry.rename(path, destination);
    path = destination;
    return step;
  }

  Step listFiles() {
    return new Step(
        Operation.of(OperationKind.LIST, path), Check.expectListing(files.size(), nameHashSum));
  }

  /** Stats a file or, as often as any one file, the name that was removed last. */
  Step statFile(RandomGenerator random) {
    int index = random.nextInt(files.size() + 1);
    if (index == files.size()) {
      return Step.expectMissing(path.resolve(missingName));
    }
    return files.get(index).entry.statAt(path.resolve(files.get(index).name));
  }

  Step createFile() {
    OwnedEntry file = new OwnedEntry(EntryType.FILE);
    return file.createAt(addFile(file, ".tmp"));
  }

  /** Moves a file to a new name in {@code destination}, which may be this directory. */
  Step renameFile(OwnedDirectory destination, RandomGenerator random) {
    NamedFile file = removeFile(random);
    return file.entry.rename(path.resolve(file.name), destination.addFile(file.entry, ".bam"));
  }

  Step deleteFile(RandomGenerator random) {
    return Step.expectSuccess(
        Operation.of(OperationKind.DELETE, path.resolve(removeFile(random).name)));
  }

  Step changeFileMode(RandomGenerator random) {
    NamedFile file = files.get(random.nextInt(files.size()));
    return file.entry.changeMode(path.resolve(file.name), random);
  }

  private SpatePath addFile(OwnedEntry file, String extension) {
    usedNameCount++;
    String name = "part-" + usedNameCount + extension;
    files.add(new NamedFile(name, file));
    nameHashSum += Listing.hashName(name);
    return path.resolve(name);
  }

  private NamedFile removeFile(RandomGenerator random) {
    Collections.swap(files, random.nextInt(files.size()), files.size() - 1);
    NamedFile file = files.removeLast();
    nameHashSum -= Listing.hashName(file.name);
    missingName = file.name;
    return file;
  }
}
