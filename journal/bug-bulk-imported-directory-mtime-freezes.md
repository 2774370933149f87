# Bulk-imported times froze or lost their nanoseconds

**Found by** the namenode's tester and the tester of the operator's tools, with `bulk-imported-directory-mtime-freezes` and `bulk-import-future-mtime-freezes-times` and `bulk-import-truncates-directory-mtime`.

**Symptom.** `touch`, writes and creates left an mtime a year ahead. An imported directory's mtime lacked its last three digits.

**Cause.** The import copied the mtime to the ctime, and every change took the later of that and the clock. The client also took an unchanged directory's mtime for a child change.

**Fix.** A ctime more than 3 s ahead of the clock is no lower bound. The client leaves the times of an unchanged imported directory alone.

**Test.** `StoredFieldRulesTest.changeReplacesACtimeInTheFuture` and `DirectoryTimesTest` failed before the fix. The scripts pass on a real cluster.
