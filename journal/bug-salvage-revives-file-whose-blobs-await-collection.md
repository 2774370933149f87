# A salvage revives a deleted file whose blobs await collection

**Found by** the tester of [the salvage's repair](bug-collector-after-salvage-deletes-surviving-file.md), with `salvage-revives-file-whose-blobs-await-collection`. It predates that repair.

**Symptom.** A file was moved to an intact shard and deleted there. The salvage restored its old name. It was readable, and `fsck` was clean, until the collector deleted its blob.

**Cause.** The garbage record in the intact shard names blobs that the stale entry references. Neither the repair nor `fsck` compares garbage records with entries.

**Open.** No fix was attempted, for lack of time to test one. The lost bytes are those that the user had deleted or overwritten. The manual says to repeat `fsck` after the collection.
A fix cannot simply remove the entry: a garbage record does not tell a deletion from an overwrite, after which that entry may be the file's only one.

**Test.** `NamespaceRepairTest.leavesNoEntryWhoseBlobAwaitsCollection` is expected to fail.
