# A disk from before a salvage rejoined with other entries

**Found by** the store's tester, with `store-disk-from-before-salvage-diverges`.

**Symptom.** A disk that was taken for lost worked again after a salvage, and became a healthy follower. Once it led, 1,280 later entries read as not found.

**Cause.** A salvage raised the survivor's term by one. The lost disks had already used that term for other entries, which breaks Raft's log matching.

**Fix.** A salvage raises the term to the next multiple of 2^32. That alone is not enough, because the old disk may have applied entries beyond the fork.
A replica with a log therefore never adopts the term of a later salvage, and its node renames its directory and opens an empty replica. Nothing is deleted, in case the salvage was a mistake.
The new term would let a mistaken salvage of an old disk displace a working shard, so a replica is no last copy while a voter with a newer log answers.

**Limit.** A salvage by an earlier version has no such term. Empty the disks that it gave up before using them again.

**Test.** `OldDiskTest.diskFromBeforeASalvageIsMovedAside` fails without the fix.
