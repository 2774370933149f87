package io.spatefs.fuse;

import static io.spatefs.fuse.libfuse.MetadataReply.MARGIN_NANOS;
import static io.spatefs.fuse.libfuse.MetadataReply.MIN_TIMEOUT_NANOS;

import com.google.common.base.Suppliers;
import io.spatefs.client.Requests;
import io.spatefs.client.cache.CacheAnswer;
import io.spatefs.client.cache.Export;
import io.spatefs.client.content.FileSnapshot;
import io.spatefs.fuse.libfuse.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides until when the kernel may cache each part of one reply. It delays invalidations until it
 * is closed, so that they find its grants.
 */
final class ReplyGrants implements AutoCloseable {
  private final MountState mount;
  private final Request request;
  private final Caller caller;
  private final Map<Inode, Boolean> searchEnforcedByDirectory = new HashMap<>();
  private final List<Export> exports = new ArrayList<>();

  ReplyGrants(MountState mount, Request request, Caller caller) {
    this.caller = caller;
    this.mount = mount;
    this.request = request;
  }

  /** Returns the end of an answer's lease. The answer is exported only if that is needed. */
  LongSupplier addLease(Supplier<Export> exporter) {
    Supplier<Long> deadline =
        Suppliers.memoize(
            () -> {
              exports.add(exporter.get());
              return exports.getLast().getDeadlineNanos();
            });
    return deadline::get;
  }

  /**
   * The lookup that precedes a change looks like any other, and changing a cached name repeats the
   * lookups of its path. So a name is cached for no longer than it has been in use without a change
   * and, unless it is a directory's, only once its lookups have cost as much as that repetition.
   *
   * @param inode null if the name is absent
   */
  OptionalLong grantLookup(InodeTable.Link link, @Nullable Inode inode, LongSupplier lease) {
    KernelCopy copy = mount.kernelCache.recordLookup(request, link);
    long nowNanos = System.nanoTime();
    long ageNanos = copy.getAgeNanos(nowNanos);
    boolean frequent =
        (inode != null && inode.isDirectory())
            || copy.getLookupCount() > mount.inodes.listLineage(link.parent()).size();
    return !frequent || ageNanos < MIN_TIMEOUT_NANOS
        ? OptionalLong.empty()
        : grantName(
            link,
            inode,
            () -> nowNanos + Math.min(lease.getAsLong() - nowNanos, ageNanos + MARGIN_NANOS));
  }

  OptionalLong grantName(InodeTable.Link link, @Nullable Inode inode, LongSupplier lease) {
    // The export comes first, so that a later chmod of the directory invalidates the name.
    return mount.pageCache.getSession().canExpireNames()
            && !link.parent().alias.hasExtraNodeIds()
            && (inode == null || !inode.alias.hasExtraNodeIds())
            && isUsable(lease)
            && searchEnforcedByDirectory.computeIfAbsent(link.parent(), this::isSearchEnforced)
        ? grantKey(KernelCache.Key.ofName(link), inode, lease)
        : OptionalLong.empty();
  }

  /** For a directory, a GETATTR must follow unless it has a handle and its move is confirmed. */
  OptionalLong grantEntryAttributes(
      Inode inode, LongSupplier entryLease, @Nullable CacheAnswer times) {
    return inode.isDirectory()
        ? grantAttributes(inode, inode.hasHandle() && !inode.alias.isMoving() ? times : null)
        : grantAttributes(inode, entryLease);
  }

  OptionalLong grantAttributes(Inode inode, @Nullable CacheAnswer answer) {
    return answer == null ? OptionalLong.empty() : grantAttributes(inode, addLease(answer::export));
  }

  OptionalLong grantAttributes(Inode inode, LongSupplier lease) {
    return inode.alias.hasExtraNodeIds()
        ? OptionalLong.empty()
        : grantKey(KernelCache.Key.ofAttributes(inode.getId()), inode, lease);
  }

  @Override
  public void close() {
    closeLeases();
  }

  /** Ends the use of the leases that were added so far. */
  void closeLeases() {
    exports.forEach(Export::close);
    exports.clear();
  }

  private OptionalLong grantKey(KernelCache.Key key, @Nullable Inode inode, LongSupplier lease) {
    if (!request.getThread().isObservable() || isBeingWritten(inode) || !isUsable(lease)) {
      return OptionalLong.empty();
    }
    long deadlineNanos = lease.getAsLong();
    // A new size makes the kernel wait for the locked pages of an open file.
    boolean mayBlock = inode != null && inode.isOpen();
    KernelCopy.Grant grant = new KernelCopy.Grant(request.getProgress(), mayBlock, deadlineNanos);
    // An open for writing adds its descriptor first, and then invalidates the grants.
    return mount.kernelCache.tryAddGrant(key, grant) && !isBeingWritten(inode)
        ? OptionalLong.of(deadlineNanos)
        : OptionalLong.empty();
  }

  private static boolean isUsable(LongSupplier lease) {
    return lease.getAsLong() - System.nanoTime() > MARGIN_NANOS;
  }

  private boolean isSearchEnforced(Inode directory) {
    CacheAnswer answer = mount.findOnInode(caller, directory, Requests::stat);
    return answer != null
        && mount.identities.isSearchEnforced(FileSnapshot.decode(answer.getReply()).attributes());
  }

  /** Such a file has local attributes, and may be published while its directory is locked. */
  private static boolean isBeingWritten(@Nullable Inode inode) {
    return inode != null && inode.isOpen() && inode.hasWritableDescriptor();
  }
}
