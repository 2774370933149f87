package io.spatefs.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ClientRequestOrBuilder;
import io.spatefs.protocol.wire.ContentWriter;
import io.spatefs.protocol.wire.EntryHandle;
import io.spatefs.protocol.wire.FileTimes;
import io.spatefs.protocol.wire.NewEntry;
import io.spatefs.protocol.wire.SetAttributesRequest;
import org.jspecify.annotations.Nullable;

/** Reads what several kinds of operation have in common. */
public final class ClientRequests {
  private ClientRequests() {}

  public static boolean isMutation(ClientRequestOrBuilder request) {
    return switch (request.getOperationCase()) {
      case STAT,
          LIST,
          GET_CHILD_CHANGE_TIME,
          OPEN_FOR_READ,
          READ_EXTENT_PAGE,
          GET_CLUSTER_IDENTITY,
          TEST_LOCK,
          LIST_TRASH,
          SURVEY_PARTITIONS,
          COUNT_ENTRIES,
          SCAN,
          LOCATE_ENTRY ->
          false;
      default -> true;
    };
  }

  /** Returns whether {@code request} is the collector's or a scan's, which yield to all others. */
  public static boolean isBackground(ClientRequestOrBuilder request) {
    return request.hasCollectGarbage()
        || request.hasListContentRecords()
        || request.hasExpireTrash()
        || request.hasSurveyPartitions()
        || request.getScan().getCursorsCount() > 0;
  }

  /** Returns the handle that {@code request} has of the entry {@code id}, if it has one. */
  public static @Nullable EntryHandle findHandle(ClientRequestOrBuilder request, long id) {
    for (int index = 0; index < request.getHandlesCount() && id != 0; index++) {
      if (request.getHandles(index).getId() == id) {
        return request.getHandles(index);
      }
    }
    return null;
  }

  /** Returns the second path of a rename or a link, or no bytes. */
  public static ByteString getDestination(ClientRequestOrBuilder request) {
    return request.hasLink()
        ? request.getLink().getDestination()
        : request.getRename().getDestination();
  }

  /** Returns the path of the entry that the reply to {@code request} describes. */
  public static SpatePath getReplyPath(ClientRequestOrBuilder request) {
    ByteString destination = getDestination(request);
    return SpatePath.decode(destination.isEmpty() ? request.getPath() : destination);
  }

  /** Returns the options of the entry that {@code request} creates, or the defaults. */
  public static NewEntry getNewEntry(ClientRequestOrBuilder request) {
    return switch (request.getOperationCase()) {
      case MKDIR -> request.getMkdir().getEntry();
      case CREATE_SYMLINK -> request.getCreateSymlink().getEntry();
      default -> request.getCreate().getEntry();
    };
  }

  /** Like {@link #getNewEntry}. {@code request} must create an entry. */
  public static NewEntry.Builder getNewEntryBuilder(ClientRequest.Builder request) {
    return switch (request.getOperationCase()) {
      case CREATE -> request.getCreateBuilder().getEntryBuilder();
      case MKDIR -> request.getMkdirBuilder().getEntryBuilder();
      case CREATE_SYMLINK -> request.getCreateSymlinkBuilder().getEntryBuilder();
      default ->
          throw new IllegalArgumentException(request.getOperationCase() + " creates no entry");
    };
  }

  /** Returns the writer that {@code request} registers or commits for, or one without a token. */
  public static ContentWriter getWriter(ClientRequestOrBuilder request) {
    return switch (request.getOperationCase()) {
      case CREATE -> request.getCreate().getWriter();
      case OPEN_FOR_WRITE -> request.getOpenForWrite().getWriter();
      default -> request.getCommitContent().getWriter();
    };
  }

  /** Returns the writer that {@code request}, a create or an open, registers. */
  public static ContentWriter.Builder getWriterBuilder(ClientRequest.Builder request) {
    return request.hasCreate()
        ? request.getCreateBuilder().getWriterBuilder()
        : request.getOpenForWriteBuilder().getWriterBuilder();
  }

  /** Returns the changes of a {@code SET_ATTRIBUTES}, or the times of a {@code COMMIT_CONTENT}. */
  public static SetAttributesRequest getAttributeChanges(ClientRequest request) {
    FileTimes times = request.getCommitContent().getTimes();
    return request.hasCommitContent()
        ? Messages.parse(
            SetAttributesRequest.parser(),
            times.toBuilder()
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .build()
                .toByteString())
        : request.getSetAttributes();
  }
}
