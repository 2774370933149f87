# Where the stall of a takeover goes

## Problem

Losing one instance of ten stalled some operations for 300 to 800 ms, although a kill needs no lease wait and a freeze needs 250 ms.
It also slowed thousands of operations that were never sent to the lost instance.

## Method

`pipeline` at 55,000 ops/s with 10,000 workers, on 4-core virtual machines: 3 store nodes, 10 fixed instances and 3 generators, with a fault every 10 s.
A temporary trace counted events in 5 ms buckets. The machines' clocks differ by up to 60 ms, so times count from each instance's receipt of the routing table.
Each column is one run with two kills and two freezes, and a range spans those four faults.

The roofline after the table, with a 3 to 5 ms round trip and a 10 ms commit, is about 45 ms: read the state, revoke, confirm the lease, claim, and read three levels of directories.

| Median, ms | Before | With the first five changes below |
|---|---|---|
| State read | 5–15 | 5–10 |
| Revoked | 25–40 | 20–25 |
| Claimed and serving | 45–80 | 30–45 |
| Broadcast complete, so that writes run | 70–120 | 45–95 |
| Store reads in 600 ms, count | 2,900–6,500 | 4,300–5,200 |
| First attempts slower than 60 ms (reads) or 90 ms (writes), count | 330–3,700 | 210–820 |
| Longest retried operation after a kill | 304, 565 | 253, 381 |
| Longest retried operation after a freeze | 593, 778 | 539, 620 |

The second run also has directory groups, which reduce fetches too. The five changes were not timed separately.

**The ownership protocol is the small part.** Refilling the cache takes the rest. A lost instance's partitions are contiguous, so over 80% of the reads reached one store node.
Each cost it 35 to 50 µs of CPU. In the worst fault they waited 14 ms in its queue, and 53 ms as their senders saw it. A path needs several such reads in series.

## Changes

- **Sharers keep their copies.** Dropping them made every path below a lost ancestor wait for the cold successor. A sharer now lists up to 2,048 entries of the directories that it used in the last 3 s.
  It copies them into a new cache, so that fetches are voided exactly as by a drop. Registering whole directories would need no names, but the first write in a busy ancestor would drop them all again.
  An eviction during the broadcast could have lost a listed sharer, so invalidations wait for it. `takeover.pml` fails without the registration, and without the voiding.
- **The path memo** was disabled for the whole instance while any partition was being freed, as after every handoff. It now rejects only paths through that partition.
- **A retry skips its outcome lookup** if it is newer than the partition's newest outcome. The 106 to 473 retried writes of a fault needed two reads each; at most 168 such reads remained.
- **A request for an owner whose connection has closed waits** at its relay for the next table. See [peer-health.md](peer-health.md).
- **Clients long-poll for the table**, and rescan their calls when it arrives. Polling added up to 40 ms.
- **Followers share a burst of reads**, and a read window starts at 64 and not 16. A lone read stays at the leader, so that the block caches do not all hold the same blocks.
  Its gain on separate machines has not been measured. On one machine, a run with a kill and a freeze had no wrong answer.
  A later run without it, on the same virtual machines, had longest retried operations of 376 and 435 ms after kills, and 361 and 799 ms after freezes.

## Wrong guesses, and what is left

- Deoptimization of the successors' code looked likely. With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` the longest retried operations took 405 to 932 ms, which is no better.
- Flushing a partition's mutation buffer before a read was suspected. It takes 6 to 93 µs on average.
- Claiming before the revocation completes would save about 15 ms. It overwrites the recorded owner, whom a second successor still has to revoke, so it was not built.
- A successor reads about 3.7 directories per affected worker, one level at a time. Reading a group of directories at once is the next step.
- One stall of 2 s on 34 instances followed a handoff to a slow machine, which took 0.7 s to claim its partitions and was then ejected. That chain was not traced to its end.
