# An old disk rolled a shard back beside a failed replica

**Found by** the second tester of the store's fixes, with `store-old-disk-beside-failed-replica-rolls-back`. No release had it.

**Symptom.** A's disk was copied after a clean stop. A and B then committed without C, after a `store vouch`. At the next start A had the copy, and B's intact replica was `FAILED` for lack of space. All 128 later entries were lost.

**Cause.** [A cleanly stopped replica no longer waited for a failed one](bug-store-truncated-manifest-loses-rows.md), and took C's record as proof. Only B had recorded the later start.

**Fix.** The failed replica's node must confirm the clean stop too.

**Test.** `RecoveryGateTest.failedReplicaIsSkippedOnlyIfItsNodeKnowsNoLaterStart` fails without the fix.

That tester also found that [a full disk blocked restarts](bug-store-full-disk-blocks-restart-of-other-nodes.md).
