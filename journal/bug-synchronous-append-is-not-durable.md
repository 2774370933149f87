# Synchronous direct writes were not durable

**Found by** the mount's first tester; the variant `synchronous-io-uring-write-is-not-durable` by the second.

**How it showed.** None of 20 records that were appended with `O_SYNC` survived a killed mount. An io_uring overwrite with `O_DIRECT` and `O_DSYNC` was lost likewise.

**Cause.** The kernel sends no FSYNC after a direct or asynchronous write, and the mount ignored the flag in the WRITE.

**Fix.** The last WRITE of such a call publishes before its reply. [The caller's arguments](mount-call-arguments.md) tell which that is: another follows if the call has more bytes, the request has 256 pages, `RLIMIT_FSIZE` is not reached, and the next byte is accessible. Without them each WRITE publishes, which splits a call of over 1 MiB. Such an opener's appender therefore uses the page cache, after which the kernel does send an FSYNC, unless the file has a cached reader.

**Regression.** That split the large appends of 32-bit programs and of `io_submit`, which 453971e3 had left whole but not durable (the tester of the mount's fixes, `synchronous-append-of-32-bit-or-aio-is-split`). A 32-bit opener's appender is cached again. The mount reads the control block of an `io_submit` that has only one: the kernel runs it within that call, so it cannot have been reused.

**What remains.** The mode is fixed at the open, so a traceable opener's append of over 1 MiB can be split if it comes from io_uring or from a batch of `io_submit`. A full request of such a call equals the last one of a call of exactly 1 MiB. Holding it back would leave that call unpublished, and refusing it would break a single writer, whom a split does not harm. Caching all such appenders misled the readers of ordinary programs.

**Failed attempts.** At first every synchronous appender was cached, and then those without an earlier cached reader. The kernel copies the append into a page at its stale size before the mount hears of it. Testers showed misplaced bytes and zeros in readers (also `synchronous-append-is-read-at-wrong-offset`), [a lost append](bug-mapped-store-overwrites-other-append.md) and [a deadlock](bug-synchronous-append-deadlocks-with-rename.md).

**Cost.** After an error in a later request, `fuse_direct_io` returns the count of the earlier ones. A call of several requests therefore waits until it can be published, also on a full disk. A first version discarded it there, although its count was confirmed.

**Short counts.** Found by the tester of the mount's fixes (`short-synchronous-append-is-not-published`). If the buffer is inaccessible exactly after a full request, the kernel sends nothing more, and the call returned before its publication. The mount now tests the next byte with `process_vm_readv`, which pins a page as the kernel will; `/proc/TID/mem` ignores `PROT_NONE`. A later request that fails, as on a full disk, first waits for the publication of the earlier ones. Only a change of the buffer's mapping during the call, or a kernel without memory, can still end it unseen.

If a lock is lost between two requests, the earlier ones must be discarded, and no reply can make the kernel return an error in place of their count. The descriptor's next write fails, and so does the job's next change. `test_lock_lost_during_synchronous_append` is expected to fail.

**Test.** These failed before their fixes: `test_synchronous_append_is_published_before_it_returns`, `test_asynchronous_write_obeys_sync_flag`, `test_direct_synchronous_append_is_published_once`, and in 2 of 2 runs `test_reader_follows_synchronous_appends_of_two_mounts`. `test_synchronous_append_that_ends_at_size_limit_is_published` and `test_full_disk_delays_synchronous_append_of_several_requests` cover an early end and the wait. `test_synchronous_append_that_ends_at_inaccessible_buffer_is_published`, `test_full_disk_delays_synchronous_append_whose_second_request_fails` and `test_submitted_synchronous_append_is_published_once` failed before their fixes, and `test_synchronous_append_of_32_bit_program_is_published_once` fails without its own.

**Runs.** See [the mount's runs](leads-mount.md#runs).
