# Store: elections during a bulk import

## Problem

An import of 2.3 billion entries on 20 nodes changed Raft leaders by election about 170 times, with no fault.

## Method

Five 4-core virtual machines, each with a store node and its share of the import: 115 million entries per node, as in the large run.
A temporary build logged the gaps between heartbeats at both ends, the stack and scheduler statistics of any event loop that was 120 ms late,
and the collector's pauses. Each row is one run. A first touch of memory costs these machines 2.4 ms per MiB when idle.

| Version | Leaders deposed | Longest pause | Loop stalls over 120 ms | Import |
|---|---|---|---|---|
| Start | 18 | 1,132 ms | 140 | 223 s |
| No `AlwaysPreTouch`, a heap that never shrinks | 2 in the first 105 s | 151 ms | 123 in that time | Cut short |
| That, and separate heartbeats | 1, by resigning | 144 ms | 79 | 263 s |
| That, and regions of 16 MiB | 0 | 155 ms | 11 | 233 s |

## Causes

1. **The collector touched new heap inside its pauses.** Every long pause coincided with a growth of the heap, and with `AlwaysPreTouch` G1
   touches all new regions before it resumes. It also shrank the heap, and so grew it again throughout the run.
2. **Every copy of a log entry was a humongous object.** Regions were 1 MiB, and a table file is copied about four times on each side. Above G1's
   marking threshold each such allocation waits for a collection. Loops stalled for up to 480 ms, mostly asleep in an allocation.
3. **JRaft's heartbeats depend on the data path.** Each waits for the previous one's reply, for the replicator's lock and for a read of a whole entry, only to
   learn its term, and then queues behind entries. Even in the last row their gaps reached 487 ms, above the election timeout.

`HeartbeatSender` sends an append at index 0, which needs neither lock nor log, on its own loop and connections. It stops when JRaft has sent
a follower nothing for a lease, so a leader whose replication hangs is still replaced. The resignation in the third row came from JRaft's heartbeats timing out behind
entries for 1.6 s. A reply on the separate connection now stands in for such a reply. That change was not measured by itself, nor were the regions without the heartbeats.

## Result

Two imports of 2.3 billion entries on 20 new nodes had no leader change. They took 239 s and about 260 s, against 225 s before, on other machines and with 3 to 7% CPU steal.
Their longest pauses were 336 and 227 ms, against an election timeout of 400.

The cost is in a node's first two pauses, which now touch their own memory. Twenty machines each ran a whole cluster under `pipeline` at 3,000 operations/s for 30 s, half with the old options.
The first two pauses took 13 to 114 ms with the old options, and 46 to 236 ms with the new ones, whose third took 3 to 58 ms. Write p99 in the worst window, which includes those pauses, had a median
of 82 ms against 131. Touching the initial heap from a background thread should remove that, and was not tried.

## Wrong guesses and rejected options

- The queue of entries on the connection was the first suspect. It is the smallest of the three causes.
- A fixed, pre-touched heap of 2 GiB would add about 5 s to a start, which is the whole budget of a [restart](store-restart.md).
- A longer election timeout would hide the stalls and slow every failover.

## What is left

A pause still stops the heartbeats. The longest now come early in an import, when the collector copies up to 50 MiB of entries into memory that was never touched.
Fewer copies of an entry would shorten them, but most copies are inside JRaft and Protobuf.
