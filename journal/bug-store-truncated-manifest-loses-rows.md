# The store's small files had no checksums

**Found by** the store's tester, with `store-truncated-manifest-loses-rows` and `store-flipped-snapshot-term-rolls-back-shard`.

**Symptom.** With a truncated RocksDB `MANIFEST`, a replica led and answered "not found" for 3,565 of 8,000 entries. With one flipped bit in a snapshot's term, the shard rolled back or stopped. Nothing named the disk.

**Cause.** RocksDB takes a short `MANIFEST` for a crash. The snapshot's manifest, the vote and `identity` were not checked at all.

**Fix.** All of them have a CRC-32C, and the snapshot's manifest has one for each file that is not a table. A replica also checks that RocksDB uses every table file of its snapshot, before compactions start.
That covers the snapshots of formats 1 to 3, which get their checksums once they have loaded.

The first version failed the second script: the two intact replicas restarted, and waited to hear from the failed one. A cleanly stopped replica no longer waits for that.

**Limit.** A bit that flipped in a term before the upgrade cannot be detected: a crash during a download legitimately leaves a snapshot that contradicts the log.

**Tests.** `DiskDamageTest.truncatedRocksManifestIsDetected`, `flippedSnapshotTermIsDetected` and `flippedIdentityIsDetected` fail without the fix. `FormatVersion3Test.detectsTruncatedRocksManifestWithoutAChecksum` covers old snapshots.
