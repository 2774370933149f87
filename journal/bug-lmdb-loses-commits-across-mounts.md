# LMDB lost commits across mounts

**Found by** the tester of pipelines.

**How it showed.** 57 of 101 committed keys remained after writers on two mounts.

**Cause.** LMDB's mutex is in a shared mapping of its lock file.

**Fix.** Its lock of the first byte is held by one mount at a time, as those of SQLite's `-shm` files are. A second mount gets `ENOLCK` and does not wait, since LMDB takes a shared lock for proof that the memory is initialized.

**Failed attempt.** The suffix `-lock` alone caught plain lock files (the tester of the mount's fixes, `shared-lock-refused-for-lock-suffix`). The file must now be as large as LMDB's header.

**Second fix.** Two mounts that created an environment with `MDB_NOSUBDIR` both saw an empty file. A request for the shared lock now checks the size again after each conflict and after the grant.

**Cost.** Readers on several mounts need `MDB_NOLOCK`.

**Test.** `test_lmdb_environment_is_locked_by_one_mount` failed with the old mount, and `test_empty_lock_file_is_shared_across_mounts` with the first fix. `test_lmdb_environment_is_created_by_one_mount` failed before the second.

**Runs.** See [the mount's runs](leads-mount.md#runs).
