# An open file stayed stale after a missed rename

**Found by** the mount's second tester.

**How it showed.** A mount was cut off until the record of a directory's rename had expired. SQLite then overwrote two committed rows.

**Cause.** The refresh ignored `ESTALE` and kept the last snapshot, while locks and commits still worked.

**Fix.** A search that loses only an ancestor still returns the file's state, without renewing the handle. Otherwise the lock, `fstat` and reads fail, and the lock is released.

**Test.** `DepartureScenarioTest.describesFileOfLostDirectoryWithoutRenewingHandle` failed before the fix. The mount's errors have no test.

**Runs.** See [the mount's runs](leads-mount.md#runs).
