# `put -` with a closed standard input uploaded a file of the JDK

Found by the tester of the clients' fixes. The destination got 146 MB, and the JVM crashed.

**Cause.** The JVM opened one of its own files as descriptor 0.

**Fix.** The launcher opens `/dev/null` for writing there, so a read fails.

**Test.** `ContentsIT.refusesPutOfClosedStandardInput` failed before the fix and passed after it. On the real system,
`put-of-closed-stdin-uploads-jdk-file` passed 3 of 3 runs.
