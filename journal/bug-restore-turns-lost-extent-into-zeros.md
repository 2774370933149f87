# A restore turned the read error of a lost extent into zeros

**Found by** the tester of the tools' fixes, with `restore-turns-lost-extent-into-zeros`. Backup and restore exited with 0.

**Cause.** Only fsck compared a page reference with its page. A restore rebuilds the tree of a file whose source it replaces, which left a hole.

**Fix.** Backup and restore run fsck's check of each file. The rebuilt tree puts the lost range in a blob that does not exist.
Leaving the file unconverted was rejected, because its other bytes would then need the source.

**Cost.** Backups exit with 1, and so prune nothing, until such a file is repaired or deleted.

**Test.** `BackupRetentionTest.lostExtentIsNamedAndStaysAnErrorAfterARestore` failed before the fix, and passes with it.
