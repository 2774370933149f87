# Three answers differed from HDFS

Found by the clients' tester. They were `skip` past the end, an empty file's checksum, and the mode of the directories that `create` adds.

**Cause.** The contract tests cover none of them.

**Fix.** All follow HDFS, except that a sticky parent's mode is not inherited: below the root's 1777 that would let anybody delete the new
files.

**Cost.** One stat for a `create` that adds directories.

**Test.** `SharedClusterIT.skipsAtMostToEnd`, `reportsHdfsChecksumOfEmptyFile`, `givesImplicitAncestorsTheModeOfNonStickyParent` failed
before the fix and passed after it. On the real system, `hadoop-differs-from-hdfs` passed 3 of 3 runs.
