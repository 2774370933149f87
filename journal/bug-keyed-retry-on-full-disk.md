# The keyed retry of a completed upload failed on a full disk

**Found by** the clients' tester, with `keyed-retry-on-full-disk`.

**Symptom.** A WebHDFS `APPEND` succeeded, and its retry under the same key got 500 "No space left on device". A caller who then appends under a new key duplicates the data.

**Cause.** A retry wrote its whole body to a blob before it asked for the stored outcome of its commit.

**Fix.** A retry first renews the registration. If that has ended, or its edit was applied, the body is only hashed, and an empty commit fetches the outcome.
Sending that commit after any failed write was rejected: without an earlier outcome it would store a success.

**Cost.** None: a retry already renewed before its first write.

**Test.** `ConcurrentWritersIT.repeatsOutcomeOfAppendOnFullDisk` and `completesPublishedUploadOnFullDisk` fail without the fix. The script passed 3 of 3 runs.
