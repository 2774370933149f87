# Read errors in a backup were misjudged

**Found by** the second tester of the operator's tools, with `restore-skips-unreadable-latest-generation`. A restore silently loaded an older
generation. In `damaged-latest-manifest-blocks-backup-directory` and `restore-stops-at-unreadable-adopted-copy`, one damaged file blocked all the
intact ones.

**Cause.** `Files.exists` is false for `EACCES`. The secret and the cluster's identity came from the latest manifest alone. An error in reading a copy
was taken for one in writing the blob.

**Fix.** Only `NoSuchFileException` means absent. The latest readable manifest identifies the cluster, while the default generation stays the latest.
Read errors are `ContentException`s.

**Test.** `BackupRetentionTest` (`unreadableGeneration…`, `corruptLatestManifest…`, `restoreNamesAnAdoptedFile…`) failed before the fix, and passes
with it.
