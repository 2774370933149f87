package io.spatefs.namenode.txn;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.spatefs.namenode.cache.CachedEntry;
import io.spatefs.namenode.cache.Name;
import io.spatefs.namenode.cache.Page;
import io.spatefs.namenode.error.OperationException;
import io.spatefs.namenode.resolve.ReadSet;
import io.spatefs.namenode.resolve.Reader;
import io.spatefs.namenode.resolve.RequestClass;
import io.spatefs.namenode.wait.Suspension;
import io.spatefs.protocol.RecordKeys;
import io.spatefs.protocol.SpatePath;
import io.spatefs.protocol.runtime.Principal;
import io.spatefs.protocol.wire.EntryRow;
import io.spatefs.protocol.wire.Read;
import io.spatefs.protocol.wire.ReadResult;
import io.spatefs.protocol.wire.Status;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a transaction that reads through the instance's caches, whoever owns an entry. */
abstract class ResolvingTransaction implements Transaction, Reader {
  final TransactionServices services;
  final ReadSet reads = new ReadSet();

  ResolvingTransaction(TransactionServices services) {
    this.services = services;
  }

  @Override
  public ReadSet getReadSet() {
    return reads;
  }

  @Override
  public <T> void forEachInParallel(List<T> items, Consumer<T> reader) {
    Suspension last = null;
    for (T item : items) {
      try {
        reader.accept(item);
      } catch (Suspension suspension) {
        last = suspension;
      } catch (OperationException e) {
        // This operation's own reads may fill the bound, so it continues when they have returned.
        throw last != null && e.getStatus() == Status.OVERLOADED ? last : e;
      }
    }
    if (last != null) {
      throw last;
    }
  }

  @Override
  public EntryRow resolveParent(Principal principal, SpatePath path) {
    return services.resolver().resolveParent(this, principal, path);
  }

  @Override
  public EntryRow resolveDirectory(Principal principal, SpatePath path) {
    return services.resolver().resolveDirectory(this, principal, path);
  }

  @Override
  public List<EntryRow> resolveAncestors(SpatePath path) {
    return services.resolver().resolveAncestors(this, path);
  }

  @Override
  public boolean hasPassedWatch() {
    return reads.hasPassedWatch();
  }

  @Override
  public ByteString readInodeSnapshot(EntryRow directory, Name name) {
    checkState(getRequestClass() == RequestClass.CLIENT_READ, "only a read may use a snapshot");
    return services.resolver().readInodeSnapshot(this, directory, name);
  }

  @Override
  public void ignoreVersion(CachedEntry entry) {
    reads.getEntries().removeIf(entry::equals);
  }

  @Override
  public Page readPage(EntryRow directory, Name start, int limit) {
    return services.resolver().readPage(this, directory, start, limit);
  }

  @Override
  public ReadResult scanEntries(EntryRow directory, Name start, Name end, Read.Builder filter) {
    services.resolver().requireListable(this, directory, start);
    return readRows(
        filter
            .setKey(RecordKeys.encodeEntryKey(directory.getId(), start.bytes()))
            .setEndKey(RecordKeys.encodeEntryKey(directory.getId(), end.bytes())));
  }

  @Override
  public @Nullable ByteString findImmutableRow(ByteString key) {
    return services.immutableRows().getIfPresent(key);
  }

  @Override
  public void putImmutableRow(ByteString key, ByteString value) {
    getWrites().writeRow(key, value);
    cacheImmutableRow(key, value);
  }

  @Override
  public void cacheImmutableRow(ByteString key, ByteString value) {
    services.immutableRows().put(key, value);
  }
}
