# Synchronous direct writes were not durable

**Found by** the mount's first tester; the variant `synchronous-io-uring-write-is-not-durable` by the second.

**How it showed.** None of 20 records that were appended with `O_SYNC` survived a killed mount. An io_uring overwrite with `O_DIRECT` and `O_DSYNC` was lost likewise.

**Cause.** The kernel sends no FSYNC after a direct or asynchronous write, and the mount ignored the flag in the WRITE.

**Fix.** Such a WRITE publishes before its reply. Any part of an append may be the last, so that splits a call of over 1 MiB. A synchronous appender therefore uses the page cache, after which the kernel does send an FSYNC, unless the file has a cached reader.

**Failed attempt.** At first every synchronous appender was cached. The tester of the mount's fixes showed two regressions, `reader-of-synchronous-log-gets-wrong-bytes` and `truncated-synchronous-log-reads-zeros`: the kernel copies the append into a page at its stale size before the mount hears of it.

**Cost.** A commit for each request of at most 1 MiB. A larger append can be split with `RWF_DSYNC`, or beside an earlier cached reader (`known_bugs.py`). Refusing it would break `dd oflag=append,dsync bs=1M` for a single writer.

**Test.** `mount_appends.py`: `test_synchronous_append_is_published_before_it_returns` and `test_asynchronous_write_obeys_sync_flag` failed with the old mount. `test_reader_follows_synchronous_appends_of_two_mounts` repeats the regression's race, but did not catch it in two runs of 4 s.

**Runs.** See [the mount's runs](leads-mount.md#runs).
