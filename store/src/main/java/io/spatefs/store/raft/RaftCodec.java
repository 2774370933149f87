package io.spatefs.store.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.spatefs.protocol.wire.RaftMessage;
import io.spatefs.protocol.wire.StoreMember;
import java.util.Collection;
import java.util.List;

/** Converts between JRaft's types and Spate's wire types. */
public final class RaftCodec {
  /** The order is part of the wire protocol. */
  private static final List<Message> MESSAGE_TYPES =
      List.of(
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          RpcRequests.GetFileRequest.getDefaultInstance(),
          RpcRequests.GetFileResponse.getDefaultInstance(),
          RpcRequests.ErrorResponse.getDefaultInstance());

  private static final List<Object> MESSAGE_CLASSES =
      MESSAGE_TYPES.stream().<Object>map(Object::getClass).toList();

  private RaftCodec() {}

  static RaftMessage.Builder encodeMessage(Message message) {
    return RaftMessage.newBuilder()
        .setType(MESSAGE_CLASSES.indexOf(message.getClass()))
        .setPayload(message.toByteString());
  }

  /** Returns a refusal if {@code message} is malformed. */
  static Message decodeMessage(RaftMessage message) {
    try {
      return MESSAGE_TYPES
          .get(message.getType())
          .getParserForType()
          .parseFrom(message.getPayload());
    } catch (IndexOutOfBoundsException | InvalidProtocolBufferException e) {
      return createRefusal("malformed Raft message of type " + message.getType());
    }
  }

  /** Returns a response that makes the sender try again later. */
  public static RaftMessage encodeRefusal(String reason) {
    return encodeMessage(createRefusal(reason)).build();
  }

  static Message createRefusal(String reason) {
    return RpcRequests.ErrorResponse.newBuilder()
        .setErrorCode(RaftError.EBUSY.getNumber())
        .setErrorMsg(reason)
        .build();
  }

  /** The disk id is part of the peer id, so a wiped node is never taken for its predecessor. */
  static PeerId toPeer(StoreMember member) {
    return PeerId.parsePeer(member.getAddress() + ":" + member.getDiskId());
  }

  static List<PeerId> toPeers(List<StoreMember> members) {
    return members.stream().map(RaftCodec::toPeer).toList();
  }

  static List<StoreMember> toMembers(Collection<PeerId> peers) {
    return peers.stream()
        .map(
            peer ->
                StoreMember.newBuilder()
                    .setAddress(peer.getEndpoint().toString())
                    .setDiskId(peer.getIdx())
                    .build())
        .toList();
  }
}
