# The whole site on separate machines

**Problem.** The site's sizes have never held together on a current version: 2.3 billion entries, 600 instances, 1,000 clients and 200 mounts, at 250,000 operations a second.

## Questions that one machine has left open

1. Do 10% cold entries of 2.3 billion hold at the full rate? One machine carried [80,000 ops/s on 10 million entries](cost-of-fixes.md#cold-entries-separate-clients-and-600-instances), which fit into its memory.
   The namespace takes 190 GB with three replicas, and the last run at that size did not finish. It needs 20 store machines for the disks.
2. Do two bursts to 600 instances finish, the return included? On 32 cores, 600 instances use the whole machine at 200 ops/s, and one of three runs never got there. The same fleet serves the stampede and the storm.
3. Do three store machines with the coordinators carry the full rate, and survive the loss of a zone at it? Three of 4 cores were [nearly full at a quarter](many-clients.md#the-quarter), because of packets that loopback does not have.
4. Do 1,000 caching clients and 200 mounts hold? Their generators alone need more than 32 cores. The quarter goes first again, after each change.

All machines are virtual, with TLS, a round trip of 2 ms, and 4 cores unless stated otherwise. Bursts are the standard one, with a fault every 10 s. Pairs are reads / writes.

## Cold entries

20 store nodes, 3 coordinators, 48 machines for namenodes and 14 generators. The import of 2.3 billion entries took about 130 s on each store machine. A first attempt was refused, correctly, because the coordinators' machines did not exist yet and so could not be shown to be stopped.

| Build | Cold entries | Worst-window p99, ms | p50, ms | Wrong / unfinished | Server CPU, µs | Instances | Probe's p99, ms |
|---|---|---|---|---|---|---|---|
| 301c2db2 | None | 225 / 252 | 19 / 35 | 0 / 0 | 230 | 47 | 7 |
| 301c2db2 | 10% | 1,360 / 1,360 | 36 / 45 | 0 / 0 | 343 | 50 | 16 |
| 301c2db2 | 10% | 30,147 / 29,884 | 40 / 43 | 0 / 0 | 403 | 56 | 20 |

### A backlog that ejected each owner

The store had an idle core on each machine in both cold runs, and the loops were 70% busy. But the second run had 74 ejections, and six neighbouring partitions changed their owner over 40 times, every 0.75 s.
An ejection is a takeover, which stops its partitions for 0.3 s. The successor received their requests at once, with a cold cache, showed a queueing delay, and was ejected. Each worker that touched those partitions
joined the backlog, which reached 20,000 requests and lasted 36 s. The rule for one saturating partition did not apply, since none of them had half of the queue, and the executed load of a partition that is never served looks small.

| Option | Verdict |
|---|---|
| Count offered instead of executed load | The load report comes twice a second, and the ejection 0.2 s after the delay |
| Ignore the wait of retried requests | A refused request returns as attempt 1 |
| No ejection for delay within 5 s of any takeover | Built first. It failed the test of a successor that is really slow, and would blind the detector after every fault |
| The same, until the successor has once been normal | The backlog shows 0.5 s after the takeover, so the rule would race with it |
| **No third ejection of a partition's owner within 5 s** | Chosen. Two failed owners in a row point at the partition. The mark follows the partition: on the instance, it was lost when the balancer moved the partition |

In `FleetTest`, a delay that follows one partition ejects 2 of 20 instances in 5 s, against 11.

## Questions after the first runs

5. With 42 machines for namenodes, 1,000 clients saturated the loops and the 12 generators' tunnels together. Do they hold with 78 and 40?
6. The two store machines that survived the loss of a zone were saturated, with a third of their cores stolen. Does a store of two machines in each zone recover in 10 s?
7. 60 mounts ran out of workers, on a store whose commits took 25 ms when idle. Where is the limit of 200 mounts on 40 machines?
8. Does the cold burst hold, now that a backlog no longer ejects each owner?
