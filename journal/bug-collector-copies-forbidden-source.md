# The collector copied an adopted source for a user who could not open it

Found by the tester of access control. Twenty appends without read permission made the bytes readable.

**Cause.** The compaction of small extents included the source's, and ran with the collector's account.

**Fix.** No compaction merges an extent of a source.

**Test.** `ContentIntegrityIT.collectorCopiesNoSourceForWriterWithoutReadPermission` failed before the fix and passed after it. On the real
system, `collector-copies-forbidden-source` passed 3 of 3 runs.
