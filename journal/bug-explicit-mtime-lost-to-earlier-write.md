# A publication replaced an mtime that was set after the write

**Found by** the tester of pipelines.

**How it showed.** An explicit mtime was lost to an earlier mapped store, or to another mount's earlier write.

**Cause.** SETATTR did not obtain the dirty pages, and the namenode gave a late publication a time after the last change.

**Fix.** SETATTR forces the writeback. A file that has writers records when its mtime was set, and the publication of an earlier write changes only the ctime.

**Test.** `test_explicit_mtime_survives_earlier_store` and `ExplicitMtimeTest` failed before their fixes.

**Runs.** See [the mount's runs](leads-mount.md#runs).
