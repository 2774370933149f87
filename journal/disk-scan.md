# Finding damage that nobody reads

**Problem.** Most rows are never read, so a flipped bit stayed unknown until [a new replica needed that file](bug-store-corrupt-block-spreads-to-new-replicas.md), which is when another disk has just failed.
The rejected options below were rejected on paper.

## Reading

| Option | Verdict |
|---|---|
| Iterate over the rows | Decompresses everything, and skips the filters and the files that only the snapshot has |
| RocksDB's `verifyChecksum` of the database | One call for a whole shard, so it can be neither paced nor resumed |
| **One file at a time, with `O_DIRECT`** | The position is a shard and a file name. An ordinary read would evict the working set, and could verify the page cache instead of the disk |

The Java binding has no rate limiter for one file's verification, so a file is read at full speed with one request in flight, and the pause follows it.
A scan takes the files that a shard has when it gets there. New table files have ever greater names, so following the directory would never end on a busy shard.

A busy replica replaces its snapshot every 1.5 s, and compactions delete files. A failure therefore counts only if the replica lists the same path afterwards, three times.

**Wrong guess.** I took the existing verification of a table file for complete. A test that flips a bit every 997 bytes passed the data blocks and failed in the middle of the file:
without the filter policy in its options, RocksDB skips the partitions of the Bloom filter. So a download could copy a damaged filter. `TableFileReaderTest` covers both uses.

## What a finding does

| Option | Verdict |
|---|---|
| Fail the replica, as a read does | Two nodes with one bad block each would stop a shard that was serving every row |
| Delete `shard-N`, and recover as an empty replica | That forgets a log and a vote. Two nodes that do it at once leave one disk, and need a salvage |
| Copy the one file from a peer | Replicas compact independently, so no peer has it |
| Load a peer's snapshot into the running replica | It would move the applied state backwards under readers and cuts |
| **Download a later snapshot beside the replica, and reopen it** | One rename. The state after it equals that of a crash during an ordinary snapshot installation, which the opening handles |

The snapshot must be later than the replica's own, so that no directory has to be replaced. The first version only asked the source to save one. On an idle shard that gave a damaged source
the same index as the intact one, and it could not be repaired until the next write. The repair now has the leader log an entry that changes nothing.

An ordinary download makes its source fail if the source's copy is corrupt. A repair does not, because three damaged replicas would take each other out of service.

A damaged log or vote is only reported. Those are promises, and no peer can say what this replica has promised.

## Measured

One node with 36 MB of table files and 18 MB of log, scanning every 5 s on a busy machine: in 20 s its thread read 105 MB from the disk and used 0.21 s of CPU time, or 2 ms per MB.
No page of the table files was in the page cache before or after. The effect on a burst's latency has not been measured.

A byte of the leader's table file was overwritten ten times. In the second run the replacement began 3 s after the finding, and the replica was back in service 0.9 s later.
The first time, closing and reopening it took 61 s, while the other two served the shard. That did not recur in the other nine.

## The slow reopening

Other stores on the machine kept syncing meanwhile, and 20,000 shutdowns of an executor with a keep-alive of 60 s never stalled. Twelve repairs after imports of 600,000 files took at most 3 s.
After 1,500,000 files the last log segment was a recycled one, and stack dumps showed the supervisor in `LogSegment.hasRecordAfterEnd`, which read the stale rest of it through a mapping with `ByteBuffer.get(int)`.
That took over 1 us of CPU time for each byte in a node with `-XX:TieredStopAtLevel=1`, but 0.2 s for 16 MiB in a new JVM; why the JVM differs is unknown. Every opening of a replica runs this search.

| Search | Two reopenings on a busy machine |
|---|---|
| Byte by byte in the mapping | 60 s, 43 s |
| **In an array, 256 KiB at a time** | 1 s, under 1 s |

## A source that cannot read its snapshot

Two replicas each lacked a snapshot file, and served from its other link. The repair of the third read that file from both, which failed them, so the shard had no leader.
A source now [stays in service](bug-rebuild-stops-or-stalls-its-shard.md), refuses, and reports the file. The repair skips voters that report damaged rows, or it would retry the same one for ever.
