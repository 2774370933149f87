package io.spatefs.bench.workload;

import io.spatefs.bench.load.Shard;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A large tree that one worker renames and then deletes, while all workers read in it. */
final class RetiredTree {
  /** The tree's path before and after its rename. */
  private final List<SpatePath> locations;

  private final List<InputFiles> filesByLocation;

  RetiredTree(Layout layout, int index) {
    locations =
        List.of(
            layout.root().resolve("project-" + index), layout.root().resolve("retired-" + index));
    filesByLocation =
        locations.stream()
            .map(
                top ->
                    new Layout(
                        top,
                        layout.directoryCount(),
                        layout.filesPerDirectory(),
                        top.getDepth() + 2,
                        0))
            .map(InputFiles::new)
            .toList();
  }

  Stream<Operation> createSetup(Shard shard) {
    return filesByLocation.getFirst().createSetup(shard);
  }

  /** Returns the steps of the tree's owner, which knows every answer. */
  List<Step> createRetirement(RandomGenerator random) {
    Step statBefore = filesByLocation.getFirst().statFile(random);
    Step statAfter = filesByLocation.getLast().statFile(random);
    return List.of(
        statBefore,
        Step.expectSuccess(Operation.ofRename(locations.getFirst(), locations.getLast())),
        Step.expectMissing(statBefore.operation().path()),
        statAfter,
        filesByLocation.getLast().listDirectory(random),
        Step.expectSuccess(Operation.ofRecursiveDelete(locations.getLast())),
        Step.expectMissing(statAfter.operation().path()));
  }

  /** What one worker knows about the tree. Its owner may be on another machine. */
  final class View {
    /** The number of locations that the tree is known to have left. It never returns to one. */
    private int vacatedCount;

    /** Stats a file where the tree was last seen, or at a location that it has left. */
    Step statFile(RandomGenerator random) {
      int location = random.nextInt(Math.min(vacatedCount + 1, locations.size()));
      Step step = filesByLocation.get(location).statFile(random);
      if (location < vacatedCount) {
        return Step.expectMissing(step.operation().path());
      }
      return new Step(
          step.operation(),
          result -> {
            if (result.status() != Status.NOT_FOUND) {
              return step.check().findError(result);
            }
            vacatedCount++;
            return null;
          });
    }
  }
}
