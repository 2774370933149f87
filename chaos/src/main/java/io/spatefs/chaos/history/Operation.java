package io.spatefs.chaos.history;

import com.google.protobuf.TextFormat;
import io.spatefs.protocol.EntryRows;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.Statuses;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.ListingPage;
import io.spatefs.protocol.wire.Status;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One call by a client, from its first attempt to its result.
 *
 * @param client names the caller in reports
 * @param reply the final reply, or null if the operation may or may not take effect, at any time
 *     after {@code startNanos}
 * @param startNanos read before the call, from a clock that the whole history shares
 * @param endNanos read after the result, from the same clock
 */
public record Operation(
    int client,
    Principal caller,
    ClientRequest request,
    @Nullable ClientReply reply,
    long startNanos,
    long endNanos) {

  public Operation {
    if (reply != null
        && (Statuses.isRetryable(reply.getStatus())
            || reply.getStatus() == Status.REDIRECT
            || reply.getStatus() == Status.OUTCOME_UNKNOWN)) {
      reply = null;
    }
  }

  /** Returns whether the operation may have changed the namespace. */
  public boolean mayMutate() {
    return switch (request.getOperationCase()) {
      case STAT,
          OPEN_FOR_READ,
          LIST,
          GET_CHILD_CHANGE_TIME,
          TEST_LOCK,
          LIST_TRASH,
          LOCATE_ENTRY,
          SURVEY_PARTITIONS,
          COUNT_ENTRIES,
          SCAN,
          LIST_CONTENT_RECORDS ->
          false;
      default -> reply == null || reply.getStatus() == Status.OK;
    };
  }

  /** Returns the attributes of a successful reply that has them. */
  public @Nullable Attributes getAttributes() {
    return reply == null || reply.getStatus() != Status.OK || reply.getAttributes().isEmpty()
        ? null
        : Messages.parse(Attributes.parser(), reply.getAttributes());
  }

  boolean isCreation() {
    return switch (request.getOperationCase()) {
      case CREATE, MKDIR, CREATE_SYMLINK -> true;
      default -> false;
    };
  }

  @Override
  public String toString() {
    TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
    StringBuilder result = new StringBuilder(reply == null ? "unknown" : reply.getStatus().name());
    Attributes attributes = getAttributes();
    if (attributes != null) {
      result.append(' ').append(ModelNode.fromAttributes(EntryRows.fromAttributes(attributes)));
    }
    if (reply != null && reply.hasLocation()) {
      result.append(' ').append(printer.printToString(reply.getLocation()));
    }
    if (reply != null && request.hasListContentRecords()) {
      result.append(' ').append(printer.printToString(reply.getContent()));
    }
    if (reply != null && reply.hasLock()) {
      result.append(' ').append(printer.printToString(reply.getLock()));
    }
    if (reply != null && !reply.getPage().isEmpty()) {
      ListingPage page = Messages.parse(ListingPage.parser(), reply.getPage());
      result.append(" directory=").append(page.getDirectoryId());
      for (int index = 0; index < page.getNamesCount(); index++) {
        EntryRow child = Messages.parse(EntryRow.parser(), page.getAttributes(index));
        result.append(' ').append(page.getNames(index).toStringUtf8());
        result.append(ModelNode.fromAttributes(child));
      }
      result.append(" has_more=").append(page.getHasMore());
    }
    return String.format(
        Locale.ROOT,
        "[%.3f, %.3f ms] client %d (%s) %s %s %s-> %s",
        startNanos / 1e6,
        endNanos / 1e6,
        client,
        caller.user(),
        request.getOperationCase(),
        request.getPath().toStringUtf8(),
        printer.printToString(request.toBuilder().clearPath()),
        result);
  }
}
