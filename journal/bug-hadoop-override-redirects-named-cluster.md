# `fs.spate.*` redirected a named cluster, and links lacked their translation

Found by the clients' tester, as two leads. `spate://NAME/` silently named the default cluster. A link created through Hadoop or WebHDFS
stored no path of the namespace for a mount's path.

**Cause.** Overrides applied to every URI, and `HdfsOperations` did not pass the mount points.

**Fix.** A named cluster keeps its coordinators and its file's content directory. The mount points are passed.

**Test.** `SharedClusterIT.ignoresDefaultCoordinatorsForNamedCluster`, `SymlinkIT.hdfsLinkRecordsTargetBelowMountPoint` failed before the
fix and passed after it. There is no script; the tests run on a real cluster.
