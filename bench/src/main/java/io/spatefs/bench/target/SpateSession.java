package io.spatefs.bench.target;

import io.spatefs.client.Requests;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.cache.MetadataCache;
import io.spatefs.client.core.ClientCore;
import io.spatefs.client.core.ClientMode;
import io.spatefs.protocol.Messages;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.EventLoop;
import io.spatefs.protocol.wire.Attributes;
import io.spatefs.protocol.wire.ClientReply;
import io.spatefs.protocol.wire.ClientRequest;
import io.spatefs.protocol.wire.ListingPage;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Translates operations to the requests of a Spate client session. */
final class SpateSession implements Session {
  private final io.spatefs.client.core.Session session;
  private final BiConsumer<ClientRequest.Builder, Consumer<ClientReply>> executor;
  private final Runnable closeAction;

  private SpateSession(
      io.spatefs.client.core.Session session,
      BiConsumer<ClientRequest.Builder, Consumer<ClientReply>> executor,
      Runnable closeAction) {
    this.session = session;
    this.executor = executor;
    this.closeAction = closeAction;
  }

  static SpateSession open(ClientCore core, ClientMode mode) {
    var session = core.openSession(mode);
    return new SpateSession(session, session::execute, session::close);
  }

  /** The session takes ownership of {@code core} and its {@code cache}. */
  static SpateSession openCached(EventLoop loop, ClientCore core, MetadataCache cache) {
    var session = core.openSession(ClientMode.DIRECT);
    return new SpateSession(
        session,
        (builder, callback) -> {
          ClientRequest request = builder.build();
          CacheAnswer hit = cache.find(request);
          if (hit == null) {
            // As from a mount's thread, the request follows the renewals that the miss has queued.
            loop.execute(
                () ->
                    cache.execute(
                        session, request, answer -> callback.accept(answer.getStoredReply())));
          } else {
            loop.execute(() -> callback.accept(hit.getStoredReply()));
          }
        },
        () -> {
          cache.close();
          loop.execute(core::close);
        });
  }

  @Override
  public void execute(Operation operation, Consumer<Result> callback) {
    SpatePath path = operation.path();
    Consumer<ClientReply> onReply = reply -> callback.accept(toResult(reply));
    switch (operation.kind()) {
      case STAT -> executor.accept(Requests.stat(path), onReply);
      case LIST ->
          listPages(
              operation,
              Requests.list(path, Requests.DEFAULT_PAGE_SIZE),
              new Listing(operation.retainEntries()),
              callback);
      case CREATE ->
          executor.accept(Requests.create(path, operation.getCreationMode(), false), onReply);
      case MKDIR -> executor.accept(Requests.mkdir(path, operation.getCreationMode()), onReply);
      case MKDIRS -> session.mkdirs(path, operation.getCreationMode(), onReply);
      case RENAME ->
          executor.accept(
              Requests.rename(path, Objects.requireNonNull(operation.destination()), false),
              onReply);
      case LINK ->
          executor.accept(
              Requests.link(path, Objects.requireNonNull(operation.destination())), onReply);
      case OPEN, READ, CLOSE, WRITE, CLOSE_WRITTEN ->
          throw new IllegalArgumentException(operation + " needs a mount");
      case DIRECTORY_TIME -> executor.accept(Requests.getChildChangeTime(path), onReply);
      case DELETE -> executor.accept(Requests.delete(path, operation.recursive()), onReply);
      case SETATTR -> executor.accept(createAttributeRequest(operation), onReply);
    }
  }

  @Override
  public void close() {
    closeAction.run();
  }

  private void listPages(
      Operation operation,
      ClientRequest.Builder request,
      Listing listing,
      Consumer<Result> callback) {
    executor.accept(
        request,
        reply -> {
          switch (reply.getStatus()) {
            case OK -> {
              ListingPage page = Messages.parse(ListingPage.parser(), reply.getPage());
              for (int index = 0; index < page.getNamesCount(); index++) {
                listing.addEntry(page.getNames(index), page.getAttributes(index));
              }
              if (page.getHasMore()) {
                listPages(
                    operation,
                    Requests.listAfter(operation.path(), Requests.selectNextPageSize(page), page),
                    listing,
                    callback);
              } else {
                callback.accept(Result.of(listing));
              }
            }
            // The directory was replaced between two pages, so list the new one.
            case ID_MISMATCH -> execute(operation, callback);
            default -> callback.accept(toResult(reply));
          }
        });
  }

  private static ClientRequest.Builder createAttributeRequest(Operation operation) {
    ClientRequest.Builder request = Requests.setAttributes(operation.path());
    if (operation.mode() != null) {
      request.getSetAttributesBuilder().setMode(operation.mode());
    }
    if (operation.size() != null) {
      request.getSetAttributesBuilder().setSize(operation.size());
    }
    return request;
  }

  private static Result toResult(ClientReply reply) {
    return new Result(
        reply.getStatus(),
        reply.getAttributes().isEmpty()
            ? null
            : Messages.parse(Attributes.parser(), reply.getAttributes()),
        null,
        reply.getMessage());
  }
}
