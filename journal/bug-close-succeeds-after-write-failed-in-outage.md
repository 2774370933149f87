# `close` succeeded on a file with a gap

Found by the clients' tester. A write failed in an outage, and the file had the records before and after it.

**Cause.** Errors of an outage, and of the publication that a write continues, were not recorded, and that publication cleared the record.

**Fix.** Every change goes through `OpenFile.applyChange`, which records any failure. An implicit publication does not clear it.

**Test.** `ContentOutageIT.reportsTrueOutcomesAfterOutage` failed before the fix and passed after it. On the real system,
`close-succeeds-after-write-failed-in-outage` passed 3 of 3 runs.
