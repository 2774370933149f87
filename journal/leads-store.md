# Leads of the store's tester

| Lead | Result |
|---|---|
| Two simultaneous removals; `vouch` and `salvage` succeed before they act | [Fixed](bug-store-repeated-replace-fails.md) |
| No start on a full or `noexec` disk | [Fixed](bug-store-does-not-start-on-full-disk.md) |
| A backup fails if a replica that is newer than its cut becomes the leader | Read: the read is refused with "start again", so nothing is wrong or lost |
| An invoker passes on outdated `store.addresses` | A new namenode gets the configuration's current addresses, which `ClusterCommandIT` checks. The manual requires their update |
| Equally overloaded nodes hand over often | [Fixed](bug-store-overloaded-nodes-hand-over-often.md) |
| A salvage from a snapshot whose rows are newer than its log | [Fixed](bug-store-salvage-keeps-part-of-a-commit.md) |
| A second salvage, from a disk that missed the first, may reuse its term and ids | [Fixed](bug-store-second-salvage-reuses-ids.md) |
| A salvage against the status's warning, while the shard's current nodes are down, moves their replicas aside | [Fixed](bug-store-salvage-displaces-moved-shard.md) |
| A start with under 32 MiB free voids the proof of a clean stop | [Fixed](bug-store-full-disk-blocks-restart-of-other-nodes.md) |
| An interrupted salvage | No bug. In 14 rounds of `store-interrupted-salvage`, the command, the survivor or all nodes were killed 0.01 to 2 s after its start. At most one repeat completed it, no directory was lost, and `fsck` passed. Read: a survivor that crashes while exactly one new replica has data needs the `store vouch` that the status asks for |
| A stale row of `pg_stat_replication` | [It delays commits, and confirms none](bug-postgres-unseen-promotion-loses-commits.md) |
| Base filters that exceed their cache | [Fixed](bug-base-filters-evict-each-other.md) |
| An empty PostgreSQL server is taken for a major upgrade | [Fixed](bug-postgres-empty-server-replaces-primary.md) |
| `store status` once showed a PostgreSQL shard without a leader, on an overloaded machine | Read: a node whose poll of itself times out defers to a peer that defers back, until its next poll. Leaders affect only speed there |
| A copy of a stopped cluster of 453971e3 upgrades the original's PostgreSQL schemas | True, and harmless to the data: the copy is the same cluster, and the earlier formats record nothing that tells it from a move. In `postgres-copy-of-earlier-cluster-upgrades-schemas`, both versions of the original were refused beside the copy. After the `UPDATE` that the error names, the original read its file and `fsck` passed. The manual now says so. A copy on another machine was [a bug](bug-postgres-copy-on-another-machine-shares-schemas.md) |
| A rolling change of the PostgreSQL URL with cascaded standbys refuses commits | [True, and open](bug-postgres-rolling-url-change-stops-commits.md) |
| After PostgreSQL failovers, `store status` said that a running node does not answer | Not the node: its peers still deferred to it. A healthy default store gave the same two lines in 1 of 3 runs of the command on a core with 10 busy loops, and none without them. Probably the command's own start uses up the 2 s of its first request. Not fixed; `--wait` polls again |
