# The kernel's cache under the client's lease

Without a cache, a stat at depth 8 cost 16 requests, and a job of the Snakemake example 597. The [client's cache](client-cache.md) removes the requests, but each FUSE request
still costs 15 to 120 µs, against 2 µs for the whole call on a local disk. So the kernel has to cache too. Its interface was not made for that; each section is one gap and the options for it.
Options without a figure were compared on paper. [mount-requests.md](mount-requests.md) has the totals.

## Timeouts are relative

A mount that is stopped between computing a timeout and writing the reply would grant it after its lease has ended.

| Option | Verdict |
|---|---|
| Check the clock after the write, and invalidate | The kernel is stale until then, and a second stop extends that. |
| A watchdog thread or process | It races with the replying thread after SIGCONT, and a cgroup freezes both. |
| A timer signal whose handler spoils the reply | The handler must be native code, with one timer per thread. |
| An io_uring timeout | Its completion is posted by the stopped process, and containers forbid io_uring. |
| A Linux AIO poll of a timerfd | Chosen. The kernel writes the completion into shared memory from the timer's interrupt. |

The reply's error field is gathered from that memory by `writev`, so a late write fails with `EINVAL` and is repeated without timeouts. With a sleep of 20 ms injected before the write,
both of two such replies were rejected, and their calls succeeded. One window of 10 ms serves all threads.

What remains is the caller's side: it starts the timeout when it next runs. It is in the kernel then, so only the scheduler or a freezer delays it. Timeouts end 60 ms early for that, and invalidations
are sent for 2 s after a timeout. A longer delay matters only if no invalidation can be carried out.

## An invalidation can overtake a reply

The caller, not the write, stores the reply. A revalidation holds no lock, so it can restore a timeout that a notification has just cleared. A full invalidation unhashes the entry and has no such race,
but it detaches mounts, breaks `getcwd` and marks `/proc/self/exe` as deleted, also if the change is only a `chmod`. The mount therefore uses `FUSE_EXPIRE_ONLY`, after proof that the caller has run:
its next request, or its state and CPU time in `/proc`. A caller that `/proc` does not show gets no timeout.

## A name cannot be invalidated while its directory is locked

The mount's own unlink, rename or create holds that lock. Leaving the name to the kernel is not linearizable: another mount can see the commit while a second process here still sees the old name.

| Option | Verdict |
|---|---|
| Wait for the expiry | Up to 400 ms per change. Kept for `bind`, which is not restarted. |
| Invalidate the parent's attributes, and hold its `GETATTR` | Only a shared mount sends that, and every walk through a busy directory would wait for a commit. |
| Answer `ESTALE` once | Chosen. The kernel looks up the whole path again, and that name gets no timeout. |

A restart costs one lookup per component. In `bench run pipeline --mount`, whose paths have about 13, restarts were 65% of all lookups. Now a file's name is cached only after as many lookups as a restart costs,
and a listing omits the names that the mount has just changed. Lookups per operation fell from 3.7 to 2.1. A name is also cached for no longer than it has been in use, which bounds the wait when two mounts
each hold a directory that the other must invalidate.

Two stalls of a whole lease came from this lock. Expired grants of a changed name were still notified: 160 tasks took 15 to 25 s instead of 2.4 to 2.8. And acknowledgements were cumulative, so one blocked notification
held up the write that blocked it.

## Permissions

A private mount has no kernel check, so a directory's invalidation also invalidates the names below it. On a shared mount the kernel lets a squashed root pass, and takes an unknown owner for `nobody`.
Names in directories where that matters are served by the mount's cache instead.

## Listings

`FOPEN_CACHE_DIR` has no timeout, so `rewinddir` would be stale on a stopped mount. Listings come from the mount's cache, with the entries whose grants are still valid.
They carry no handles: a file gets one with its first request. A directory gets one with its lookup, because an `O_PATH` descriptor of a listed directory did not follow a rename without it.

## A directory that another client moved

The kernel moves its one name for a directory at the next lookup, with a trylock of the mount's rename lock, and otherwise fails with `ESTALE`. With two mounts running `pipeline`, 6 of 11,644 operations failed both attempts.
Dropping the old name first needs a lock that a waiting rename holds. A new generation in the second reply avoids the move, but that was a wrong guess: the kernel marks the old inode as bad, and
concurrent walks got `EIO`, although the mount had first searched `/proc` for holders. The second reply now has a new node id, which leaves the old inode working.
`mkdir` gets no second attempt, so the first reply has one too if a rename is in flight. The mount cannot see a rename that holds the lock but has sent no request yet.

A working directory on the old inode then kept its old path. Each second, the mount now reads the node ids of working directories with `name_to_handle_at`, and a child process looks up the stale ones.
Only that process gets the old node id, so only it can fail, and other lookups get that id once its `GETATTR` confirms the move. Returning the old id to every caller would bring back `ESTALE`.
One name has one inode, so a working directory or a mount on the new inode defers the move.

## A bounded heap

The kernel forgets inodes only when the machine is short of memory. The mount now asks it to, beyond 250,000 inodes or an eighth of the heap, with `FUSE_NOTIFY_PRUNE`. Before Linux 6.18 it drops the names that `/proc` shows as unused.
While three `find` processes stat-ed 10 million entries with `-Xmx2g`, the heap after a collection stayed between 570 and 720 MB, and 430 MB were live at the end. The older method, forced on this kernel, held the table at its limit too.

A notification's wait for a lock is uninterruptible in the kernels that the mount supports, which could leave a killed mount's connection open. A child process aborts the connection then.
On Linux 7.3 the hang did not occur even without that process.
