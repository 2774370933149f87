# Store: back within 5 s after all nodes restart

## Problem

The [audit](independent-audit.md) measured 5 to 11 s from the restart of all store nodes to normal throughput, and once 55 s.

The guess was log replay. But with only 8 MiB of log per shard, the leaders still needed 4.4 s, and throughput 6 s. Of that, 2.8 s went into loading
5,200 classes, mostly on one thread. Clients and namenodes were not the cause: throughput returned in the second after the last leader.

## Changes

On 4-core virtual machines with 8 shards, so 6 or 8 replicas per node, under `pipeline` at 10,000 operations/s. Each row includes the earlier ones.

| Change | Effect |
|---|---|
| An AOT cache; replicas open while the listener starts | Nodes listen after 1.5–2.2 s instead of 2.0–2.8, and throughput is back after 3.9–4.3 s |
| Snapshots after 16 MiB of log instead of 64 | A quarter of the replay. Not measured alone |
| Each peer is polled separately | A silent node, such as a replaced one, had delayed every poll by 1 s |
| Data entries are not decoded when the log is loaded | Nodes listen after 0.8–1.7 s (killed, not powered off). With nearly 16 MiB to replay, the last leader still took up to 4.8 s |
| Followers wait while a leader on their node replays | With 8 × 15 MiB per node, commits resume after 3.0–3.7 s |
| The preferred leader campaigns 250 ms before the others; no transfer during replay | One node had won up to seven of eight elections. Now the preferred one usually wins unless its log is shorter |
| `AlwaysPreTouch`, for [latency](store-latency.md) | 640 MiB took 0.6 s, and later steps 0.4 s less. The heap now starts at 448 MiB |
| The log is loaded through one 256 KiB buffer | Not measured alone |
| Less inlining, two compiler threads, `-XX:-AOTReplayTraining` | No clear gain, although the compilers use 4.4 core-seconds in the first 3 s; not kept |

A dynamic CDS archive would need no training run, but it is written at exit, which a killed node never reaches.
Followers first waited for any elected leader. That would have blocked them for as long as the leader waits for a lagging replica, so now they wait only while it applies entries.

## Result

Seconds from the start of the processes, after about 30 s without them, to the end of the first second with 80% of the offered rate.

| Load and fault | Runs |
|---|---|
| 10,000/s, 3 nodes, power loss; before the last two kept changes | 3.6, 4.7, 3.7, 3.6; after `store replace` 3.2 |
| 10,000/s, 3 nodes after `store replace` with the old node silent, power loss | 3.3, 3.8, 3.0, 3.5, 3.0 |
| 40,000/s, 4 nodes, power loss | 3.4, 3.8, 3.3; killed 3.3 |
| 10,000/s, 3 nodes, power loss; with the shorter vote timeout | 3.2, 4.1, 3.6, 3.8 |

## The 55 s

The node that logged nothing was not stuck: it logs only changes. It could not exchange a message with two of its four peers, in either direction, while all three reached the
other two. Both links were already down before the power loss, 15 s after a network partition had begun, and stayed down for new connections of new processes. So the cause was
the network, not a stale connection. The same links explain the audit's 8.4 s after one node lost power: four shards then had no connected majority.

A recovering replica needs a status of each peer that was requested after its own start (S3), and it does not matter who carries it. So it now asks through
another node when a peer does not answer. `restartedNodeRecoversWhileItsLinkToOnePeerIsDown` times out without that.

## Costs and limits

- More snapshots flush smaller files, so compactions run more often. At 25,000 commits a second per node, the p99 of 5 s windows was 19–119 ms with 16 MiB and 29–77 ms with 64,
  in single runs of 80 s. The cost on a large database was not measured.
- While a member is down or behind, snapshots are postponed for up to 256 MiB, because JRaft ties log truncation to them. A restart of all nodes in that state replays that much.
