# `FileSystem.close` dropped open streams

Found by the clients' tester. The file stayed empty with no error, where HDFS completes it.

**Cause.** No stream was tracked.

**Fix.** The file system closes its streams. The tester of the clients' fixes showed that this consumed a stream's only error, so that its
owner's `hsync` succeeded. A stream now keeps that error, and `OpenFile.publish` fails on a closed file.

**Test.** `SharedClusterIT.completesOpenStreamsAtClose`, `reportsFailedCloseOfFileSystemToStreamOwner` failed before the fix and passed
after it. On the real system, `hadoop-filesystem-close-drops-open-streams`, `hadoop-stream-close-succeeds-after-failed-filesystem-close`
passed 3 of 3 runs each.
