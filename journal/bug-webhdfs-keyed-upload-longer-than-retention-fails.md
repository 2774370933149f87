# A keyed upload of over ten minutes always failed

Found by the clients' tester. It got 504 after the whole body.

**Cause.** The commit and the rename had the key's time.

**Fix.** If a namenode says that such an id has expired, the step gets a new one. The commit number and the temporary name keep it from
running twice, and a failure is then an unknown outcome. The body's fingerprint is not compared in that case.

**Test.** `ContentOutageIT.completesRepeatableUploadThatOutlastsRetryHistory` failed before the fix and passed after it. On the real system,
`webhdfs-keyed-upload-longer-than-retention-fails` passed 3 of 3 runs.
