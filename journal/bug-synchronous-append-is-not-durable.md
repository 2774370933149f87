# Synchronous direct writes were not durable

**Found by** the mount's first tester; the variant `synchronous-io-uring-write-is-not-durable` by the second.

**How it showed.** None of 20 records that were appended with `O_SYNC` survived a killed mount. An io_uring overwrite with `O_DIRECT` and `O_DSYNC` was lost likewise.

**Cause.** The kernel sends no FSYNC after a direct or asynchronous write, and the mount ignored the flag in the WRITE.

**Fix.** The last WRITE of such a call publishes before its reply. [The caller's arguments](mount-call-arguments.md) tell which that is: another follows if the call has more bytes, the request has 256 pages, and `RLIMIT_FSIZE` is not reached. Without them each WRITE publishes, which splits a call of over 1 MiB. Such an opener's appender therefore uses the page cache, after which the kernel does send an FSYNC, unless the file has a cached reader.

**What remains.** The mode is fixed at the open, so a traceable opener's `io_submit` or io_uring append of over 1 MiB can be split (`synchronous-append-of-32-bit-or-aio-is-split`; a 32-bit opener's is cached again). Caching all such appenders misled the readers of ordinary programs, which is worse.

**Failed attempts.** At first every synchronous appender was cached, and then those without an earlier cached reader. The kernel copies the append into a page at its stale size before the mount hears of it. Testers showed misplaced bytes and zeros in readers (also `synchronous-append-is-read-at-wrong-offset`), [a lost append](bug-mapped-store-overwrites-other-append.md) and [a deadlock](bug-synchronous-append-deadlocks-with-rename.md).

**Cost.** After an error in a later request, `fuse_direct_io` returns the count of the earlier ones. A call of several requests therefore waits until it can be published, also on a full disk. A first version discarded it there, although its count was confirmed.

**Short counts (open).** If a later request is refused and the earlier ones cannot be published, they are kept but not yet durable; a lost lock discards them. A call whose buffer is inaccessible exactly after a full request returns up to 500 ms before its publication (`short-synchronous-append-is-not-published`, and `known_bugs.py`), because the kernel sends nothing more.

**Test.** These failed before their fixes: `test_synchronous_append_is_published_before_it_returns`, `test_asynchronous_write_obeys_sync_flag`, `test_direct_synchronous_append_is_published_once`, and in 2 of 2 runs `test_reader_follows_synchronous_appends_of_two_mounts`. `test_synchronous_append_that_ends_at_size_limit_is_published` and `test_full_disk_delays_synchronous_append_of_several_requests` cover an early end and the wait.

**Runs.** See [the mount's runs](leads-mount.md#runs).
