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
