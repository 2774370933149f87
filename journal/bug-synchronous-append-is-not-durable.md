# Synchronous direct writes were not durable

**Found by** the mount's first tester; the variant `synchronous-io-uring-write-is-not-durable` by the second.

**How it showed.** None of 20 records that were appended with `O_SYNC` survived a killed mount. An io_uring overwrite with `O_DIRECT` and `O_DSYNC` was lost likewise.

**Cause.** The kernel sends no FSYNC after a direct or asynchronous write, and the mount ignored the flag in the WRITE.

**Fix.** The last WRITE of such a call publishes before its reply. [The caller's arguments](mount-call-arguments.md) tell which that is: another follows if the call has more bytes, the request has 256 pages, and `RLIMIT_FSIZE` is not reached. Without them each WRITE publishes, which splits a call of over 1 MiB. Such an opener's appender therefore uses the page cache, after which the kernel does send an FSYNC, unless the file has a cached reader.

**What remains.** The mode is fixed at the open, so a traceable opener's `io_submit` or io_uring append of over 1 MiB can be split. Caching all such appenders misled the readers of ordinary programs, which is worse.

**Failed attempts.** At first every synchronous appender was cached, and then those without an earlier cached reader. The kernel copies the append into a page at its stale size before the mount hears of it. Testers showed misplaced bytes and zeros in readers (also `synchronous-append-is-read-at-wrong-offset`), [a lost append](bug-mapped-store-overwrites-other-append.md) and [a deadlock](bug-synchronous-append-deadlocks-with-rename.md).

**Cost.** After an error in a later request, `fuse_direct_io` returns the count of the earlier ones. A call of several requests therefore waits for the end of an outage. If its publication fails otherwise, the count is short, the whole call is discarded, and the descriptor fails from then on. A call whose buffer is unmapped exactly after a full request returns a short count up to 500 ms before its publication.

**Test.** These failed before their fixes: `test_synchronous_append_is_published_before_it_returns`, `test_asynchronous_write_obeys_sync_flag`, `test_direct_synchronous_append_is_published_once`, and in 2 of 2 runs `test_reader_follows_synchronous_appends_of_two_mounts`. `test_synchronous_append_that_ends_at_size_limit_is_published` and `test_full_disk_fails_descriptor_of_partial_synchronous_append` cover the early ends. The wait for an outage was run once by hand, and has no test.

**Runs.** See [the mount's runs](leads-mount.md#runs).
