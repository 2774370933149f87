# Store: the commit path, and a Raft of its own

## Problem

Every write waits for at least one commit. The roofline on 4-core virtual machines, with an idle round trip of 2 ms and an fdatasync of 0.5 ms, is 4.5 ms with a leader and 2.5 ms
without one. At the peak of a burst a commit took 10 to 24 ms. A lost store node stalled writes for up to 1,130 ms. JRaft needed reflection, and no simulator could run it.

## Where the time went

Temporary timers, `pipeline` at 250,000 operations/s, about 100,000 commits/s, six store nodes, 50 to 65 namenodes. One run per column; p50 / p99 in ms over 10 s.
Two more, idle stores ran on the same machines.

| JRaft | 8 shards | 6 shards | 6 shards, no batch timer |
|---|---|---|---|
| At the median namenode, two windows | 24 / 65, 20 / 63 | 18 / 49, 17 / 56 | 20 / 61, 21 / 52 |
| Inside the fastest leader | 4.2 / 9.9 | 4.4 / 10.2 | 3.6 / 8.6 |
| Of that, from the proposal on | 3.0 / 8.6 | 3.3 / 9.0 | 3.1 / 7.0 |
| Its fdatasync | 0.4 / 1.9 | 0.4 / 2.1 | 0.4 / 1.8 |
| Inside the slowest leader | 17 / 64 | 11 / 47 | 15 / 53 |
| CPU steal of those two machines, cores | 0.03; 1.8 | 0.08; 1.2 | 0.06; 1.6 |

The guess was that timers and hand-offs cost most. That was wrong. On a healthy machine the timer is 1.1 ms, and an empty Raft message takes 2.3 to 3.0 ms of the remaining 3.0 to 3.3.
The rest is a lack of CPU: a node's JVM uses about a core, its network tunnel about as much, and the host takes up to 1.8. Without the timer the fastest node gains 0.8 ms,
but makes three times as many entries, and the median namenode loses 3 ms. **So the timer stays**, and the levers are even shards, fewer wake-ups and avoiding slow machines.
`cluster init` now writes one shard per node.

## Options

`StoreBenchmark` from 26 clients on 13 machines, 52,000 commits/s, three new nodes without an AOT cache, one of them with 1.2 to 1.9 cores of steal in most runs.
The runs alternated. Each cell has the four 5 s windows after the ramp, at the median client.

| Path | p50, ms | p99, ms | Store cores, last window |
|---|---|---|---|
| JRaft | 34, 37, 18, 15 | 153, 122, 56, 37 | 2.75 |
| | 10, 10, 18, 13 | 28, 48, 98, 89 | 2.53 |
| **Own Raft** | 18, 18, 14, 12 | 43, 74, 32, 28 | 2.32 |
| | 15, 15, 14, 16 | 58, 30, 29, 130 | 2.79 |
| That with a batch interval of 1 ms | 14, 11, 9, 10 | 42, 137, 24, 25 | 2.50 |
| That at 2 ms, with applying, snapshots and RocksDB at a lower priority | 15, 12, 15, 13 | 57, 30, 240, 39 | 2.49 |
| Straight to a quorum, unsafe | 16, 13, 11, 10 | 40, 37, 31, 33 | 2.82 |
| | 13, 10, 13, 11 | 35, 24, 38, 29 | 2.77 |

The medians of the eight windows are 16 / 73 ms for JRaft, 14.6 / 38 for the own Raft and 12 / 34 without a leader. The noise is as large as the differences in p50.

- **Own Raft** was chosen. Its clear gains are failover, the slow node, and being testable; its median and CPU gains are not proven. It runs on the node's loop, so a commit has two
  hand-offs, to and from a follower's log thread, instead of five. A commit is answered before it is applied, unless a claim of its partition is unapplied.
  Followers apply every 20 ms. These parts were not measured alone. The log, vote and snapshot files keep their layout, so formats 1 and 2 need no migration.
- **Straight to a quorum** is the commit "Prototype commits that go straight to a quorum", reverted by the next. It has one log per node and no fencing or recovery, so it is a best case. It saves a round trip,
  but triples the commits that each node receives, and doubles its replies. Its worst windows are the best here, and a lost node would stall nothing. It would need quorum claims, tail recovery, and new cuts, bulk loads and moves.
- 1 ms had the best median, in a run with less steal. The burst above points the other way, so the default stays 2 ms. It deserves more runs. Lower priorities gained nothing.

## Slow nodes

A leader cannot tell from its own round trips whether it or its followers are slow. So heartbeats carry each node's median round trip to the receiver, and a node's latency is the lowest that any peer reports.
In all four runs above, the slow node handed over. But leadership returned to it after 15 s, and each run had a second handover and one bad window: 74, 130, 137 and 240 ms.
It now returns after a minute, doubling, and only to a node that is no slower than the leader. That change was not measured again. In a later burst, a handover from a node at 9 ms to one at 1.6 ms took 36 ms.

## Failover

A killed process closes its connections, so followers start a pre-vote at once. If only one connection broke, the other follower refuses it.
The longest commit of each fault, in ms, from `StoreBenchmark --rate 2000 --fault F` on loopback of one shared machine. Separate machines were not measured.

| | JRaft | Own Raft |
|---|---|---|
| Killed | 474, 491, 470, 466 | 136, 72, 106, 119 |
| Frozen | 451, 499, 472, 472 | 403, 405, 424, 422 |

## Verification

The store's fault tests pass unchanged. Clusters of both releases, with snapshots, opened with a clean fsck. `raft.pml` covers the background syncs together with the recovery floors.

`RaftSimulation` first passed 50,000 seeds, but missed 3 of 11 rules that were removed on purpose, voting twice among them: pre-votes had kept candidates from competing.
With forced campaigns it finds 10, each within 100 seeds. The eleventh, waiting for the candidate's own synced vote, is probably masked by the recovery floors.

It then found a real fault, in 4 seeds. A recovering follower took its term floor from a peer that crashed before it synced that term. The follower then refused the leader for ever.
A refusal now carries the floor, and 30,000 seeds pass, those four included. One earlier failure was the checker's: it counted a crashed replica with an old disk as recovered.

A review found a stall that the simulation cannot, because it has no bandwidth. The transport replaced a connection after 1 s without a response, so an entry that
takes longer to transmit never arrived: 6 MiB below about 50 Mbit/s. The timeout now grows with the largest request in flight. A leader still resigns if no follower answers within its lease of 1.6 s.

A cluster of JRaft nodes was killed during `store replace`, with a joint configuration in the leader's log only. The own Raft completed that change, and fsck was clean.

## Takeovers and idle work

A takeover's state reads and claims already share one message per node. They cannot be one round trip, because the recorded owner must be revoked between them.

The collector's requests are mutations, so each stored an outcome. One that writes nothing now stores none, and commits nothing. It still reads the store once per partition and pass.
