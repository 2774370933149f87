# Imports stored wrong times

**Found by** the tester of the operator's tools, with `listing-import-misreads-negative-mtime`. A time before 1970 was up to 2 s off, and one after
2262 lost its nanoseconds. The importer's part of `bulk-import-future-mtime-freezes-times` is that a future mtime became the ctime.

**Cause.** `find` prints the floor of the seconds and a positive fraction. The JDK falls back to microseconds where nanoseconds overflow a long.

**Fix.** The fraction counts forward, `LocalTimes` calls `statx` for distant times, and `BulkImport` limits the ctime. The readers do not, because
their rows are hashed into the identity by which an import resumes.

**Test.** `ImportedSourceTest` failed before the fix, and passes with it.
