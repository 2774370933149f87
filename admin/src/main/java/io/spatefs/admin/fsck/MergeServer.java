package io.spatefs.admin.fsck;

import io.spatefs.protocol.Messages;
import io.spatefs.protocol.runtime.Connection;
import io.spatefs.protocol.runtime.Network;
import io.spatefs.protocol.wire.Envelope;
import io.spatefs.protocol.wire.FsckMessage;
import io.spatefs.protocol.wire.ScanSummary;
import java.util.function.Consumer;

/** Tells the other processes of a distributed check which cut to scan, and receives summaries. */
final class MergeServer implements Network.Handler {
  private final int shareCount;
  private final String cutToken;
  private final Consumer<ScanSummary> output;

  MergeServer(int shareCount, String cutToken, Consumer<ScanSummary> output) {
    this.shareCount = shareCount;
    this.cutToken = cutToken;
    this.output = output;
  }

  @Override
  public void onMessage(Connection connection, Envelope envelope) {
    if (!connection.getPrincipal().server() || !envelope.hasFsck()) {
      connection.close();
      return;
    }
    FsckMessage request = envelope.getFsck();
    FsckMessage.Builder reply = FsckMessage.newBuilder();
    if (request.hasSummary()) {
      try {
        output.accept(Messages.parse(ScanSummary.parser(), request.getSummary()));
      } catch (IllegalArgumentException e) {
        reply.setError(e.getMessage());
      }
    } else if (request.getJoinShareCount() == shareCount) {
      reply.setCutToken(cutToken);
    } else {
      reply.setError("--shard has N = " + request.getJoinShareCount() + "; expected " + shareCount);
    }
    connection.reply(envelope.getCallId(), Envelope.newBuilder().setFsck(reply));
  }
}
