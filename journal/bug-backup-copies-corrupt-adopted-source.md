# A backup sealed a corrupt source

**Found by** the second tester of the operator's tools, with `backup-copies-corrupt-adopted-source`. A byte that changed on disk was copied, and the
restored file was then clean for fsck.

**Cause.** The backup read the source as a client does, which hashes only after a change of the ctime.

**Fix.** It copies through `ExternalSources.getData`, which always verifies, and skips holes.

**Test.** `ImportedSourceTest.backupNamesASourceWhoseBytesChangedWithoutItsAttributes` failed before the fix, and passes with it.
