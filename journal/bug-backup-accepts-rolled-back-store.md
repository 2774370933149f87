# A backup accepted a rolled-back store

**Found by** a reading of the code. With old copies of most disks, or an old PostgreSQL database, `backup --keep` deleted better generations.

**Cause.** Only the id counters were compared. Appends, renames and attribute changes raise none, and any counter catches up once the old store is written to.

**Fix.** The step that completes a backup's cut writes a row with a random marker to every shard. It follows the pinned state in the log, so a shard with the row has every
commit of the backup. The next backup must find the marker of the latest generation in all shards. The row's key is beyond every scan, and the marker has a file of its own in the generation, so no format changes.
The id counters are still compared, for generations from before this fix.

**Rejected on paper.** An ordinary commit needs a claim, which would displace a namenode that still serves its cache. A history of claims in each partition needs no write by
the backup, but has no bound. Keeping only the last marker fails with two backup directories, and after an interrupted backup.

**Cost.** A row of about 50 bytes for each shard and backup, which is never deleted. PostgreSQL commits it without waiting for a standby, so that a backup still works in their outage.
If that standby is then promoted, the next backup is refused although nothing was lost, and needs a new directory.

**Tests.** `BackupRetentionTest.refusesARolledBackStoreThatLacksOnlyAChmod` was an expected failure. `PostgresFailoverTest.cutLeavesItsMarkerWithoutAStandby` covers PostgreSQL.
