package io.spatefs.admin.fsck;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.spatefs.admin.fsck.FsckReport.OpenIntent;
import io.spatefs.admin.storage.NamespaceRows;
import io.spatefs.admin.task.Problems;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.wire.Intent;
import io.spatefs.protocol.wire.PendingRecord;
import io.spatefs.protocol.wire.ProblemKind;
import java.time.Duration;

/** Distinguishes the intents of renames in progress from those that nobody resolves. */
final class LeftoverIntents {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private LeftoverIntents() {}

  /** Adds a problem for each open intent that {@code liveRows} still has after {@code timeout}. */
  static FsckReport checkIntents(FsckReport report, NamespaceRows liveRows, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Problems problems = new Problems();
    for (OpenIntent open : report.openIntents()) {
      Intent intent = open.intent();
      ByteString key =
          RecordKeys.encodePendingKey(PendingRecord.newBuilder().setIntent(intent).build());
      while (liveRows.readRow(open.partition(), key) != null) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          problems.addProblem(
              ProblemKind.LEFTOVER_INTENT,
              () ->
                  "partition %d has not resolved the write of \"%s\" in directory %d within %d ms"
                      .formatted(
                          open.partition(),
                          TextFormat.escapeBytes(intent.getName()),
                          intent.getDirectoryId(),
                          timeout.toMillis()));
          break;
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
    return report.withProblems(problems.listGroups());
  }
}
