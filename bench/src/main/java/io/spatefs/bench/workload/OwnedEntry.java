package io.spatefs.bench.workload;

import io.spatefs.bench.report.OperationKind;
import io.spatefs.bench.target.Operation;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.EntryType;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file or directory that only one worker changes, so that its attributes are known. */
final class OwnedEntry {
  private final EntryType type;
  private int mode;

  /** 0 until an answer has shown it. */
  private long id;

  private final Check check = Check.expectAttributes(this::compareAttributes);

  OwnedEntry(EntryType type) {
    this(type, type == EntryType.FILE ? 0644 : 0755);
  }

  OwnedEntry(EntryType type, int mode) {
    this.type = type;
    this.mode = mode;
  }

  Step createAt(SpatePath path) {
    return new Step(
        Operation.withMode(
            type == EntryType.FILE ? OperationKind.CREATE : OperationKind.MKDIR, path, mode),
        check);
  }

  Step statAt(SpatePath path) {
    return new Step(Operation.of(OperationKind.STAT, path), check);
  }

  Step rename(SpatePath source, SpatePath destination) {
    return new Step(Operation.ofRename(source, destination), check);
  }

  Step addLink(SpatePath existing, SpatePath destination) {
    return new Step(Operation.ofLink(existing, destination), check);
  }

  Step changeMode(SpatePath path, RandomGenerator random) {
    mode = InputFiles.deriveMode(random.nextLong());
    return new Step(Operation.withMode(OperationKind.SETATTR, path, mode), check);
  }

  private @Nullable String compareAttributes(Attributes actual) {
    if (id == 0) {
      id = actual.getId();
    }
    return actual.getId() == id
        ? Check.compareEntry(type, mode, actual)
        : "expected id " + id + ", got " + actual.getId();
  }
}
