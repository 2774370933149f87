package io.spatefs.simulation;

import static io.spatefs.simulation.Scenario.createFile;
import static io.spatefs.simulation.Scenario.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spatefs.client.Requests;
import io.spatefs.protocol.ClientRequests;
import io.spatefs.protocol.ExtentMap;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.CommitContentRequest;
import io.spatefs.protocol.wire.ContentEdit;
import io.spatefs.protocol.wire.ContentReply;
import io.spatefs.protocol.wire.Status;
import io.spatefs.simulation.check.ClusterChecker;
import io.spatefs.simulation.runtime.Scheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The close of a file that was created with a writer and never written. */
class DeferredCloseScenarioTest extends GrantFixture {
  private final ClientRequest.Builder close = createFileWithWriter();

  @AfterEach
  void checkCluster() {
    ClusterChecker.checkCluster(scenario.cluster);
  }

  /** Returns the deferred close of that writer. */
  private ClientRequest.Builder createFileWithWriter() {
    ClientRequest.Builder create = createFile(file);
    ClientRequests.getWriterBuilder(create)
        .setToken(ByteString.copyFrom(new byte[ExtentMap.KEY_BYTES]));
    ClientReply reply = scenario.first.runOperation(create);
    return ClientRequest.newBuilder()
        .setPath(file.encode())
        .setLocator(reply.getContent().getLocator())
        .setExpectedId(scenario.findStoredEntry(file).orElseThrow().getId())
        .setCommitContent(
            CommitContentRequest.newBuilder()
                .setWriter(reply.getContent().getContent().getWriters(0))
                .setClose(true)
                .setDeferred(true));
  }

  private ClientReply runClose() {
    ClientReply reply = scenario.first.runOperation(close.clone());
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    assertThat(reply.getContent().getResult()).isEqualTo(ContentReply.Result.APPLIED);
    return reply;
  }

  private int countStoredWriters() {
    return scenario.findStoredEntry(file).orElseThrow().getContent().getWritersCount();
  }

  @Test
  void sharesTheCommitOfTheNextCreate() {
    long commitCount = countCommits();
    assertThat(runClose().getAttributes()).isEmpty();
    assertThat(countCommits()).isEqualTo(commitCount);

    runSuccessfully(scenario.first, createFile(directory.resolve("next")));

    assertThat(countCommits()).isEqualTo(commitCount + 1);
    assertThat(countStoredWriters()).isZero();
  }

  @Test
  void isCommittedInAnIdlePartition() {
    runClose();
    scenario.scheduler.runFor(Scheduler.SECOND / 4);
    assertThat(countStoredWriters()).isZero();
  }

  @Test
  void isCommittedAtOnceForAReadOfTheFile() {
    runClose();
    assertThat(measureWrite(Requests.openForRead(file))).isLessThan(UNDELAYED_WRITE);
    assertThat(countStoredWriters()).isZero();
  }

  @Test
  void leavesTheFileAndItsWriterIfTheOwnerCrashes() {
    runClose();
    scenario.getOwner(directory).crash();
    assertThat(scenario.getStatStatus(file)).isEqualTo(Status.OK);
    assertThat(countStoredWriters()).isOne();
  }

  @Test
  void invalidatesNoCache() {
    assertThat(requestGrant(Requests.stat(file)).getEntriesList()).isNotEmpty();
    runClose();
    assertThat(holder.invalidations).isEmpty();
  }

  @Test
  void cannotCarryAnEdit() {
    close.getCommitContentBuilder().setEdit(ContentEdit.getDefaultInstance());
    assertThat(scenario.first.runOperation(close).getStatus()).isEqualTo(Status.INVALID_ARGUMENT);
  }
}
