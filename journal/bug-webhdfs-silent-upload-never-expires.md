# The upload of a vanished client never ended

Found by the clients' tester. Its temporary file and its connection stayed.

**Cause.** Bodies had no timeout, and the gateway renewed the writer.

**Fix.** A read or write of a body that blocks for `content.lease.timeout` is interrupted.

**Test.** `GatewayIT.endsUploadOfSilentClient` failed before the fix and passed after it. On the real system,
`webhdfs-silent-upload-never-expires` passed 3 of 3 runs.
