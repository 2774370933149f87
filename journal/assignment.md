# Assignment

## Problem

8,192 partitions with skewed load must be spread over 1 to 1,000 instances. Each move pauses a partition, and an instance whose partitions lie on many
shards has small commit batches.

## Options

The first three were rejected on paper.

| Option | Fault |
|---|---|
| A separate pool and autoscaler per deployment | No fleet below ten. With 12 instances, eight have twice the load of the other four. |
| Rendezvous hashing | Ignores load, and spreads each instance over all shards. |
| Exactly one range per instance | One more instance shifts every boundary. |
| **One fleet; a receiver takes the nearest surplus partitions; slow compaction** | Some fragmentation. |

In `BalancerTest`, with uniform load, after each step has converged:

| Instances | 10 | 25 | 130 | 600 | 90 | 10 |
|---|---|---|---|---|---|---|
| Runs in the table | 10 | 67 | 259 | 1,287 | 317 | 10 |
| Deployments per instance | 1.0 | 1.7 | 1.2 | 1.1 | 1.3 | 1.0 |

A failed instance's partitions go to about four successors, not to all, because each successor broadcasts to the fleet (C5).

## False suspicion

Reassigning at the moment a lease expires is what keeps a frozen owner's stall near 400 ms, but on busy machines most expiries are not failures.

1. In the first real burst, every instance that became silent was back within 275 ms. Each time about 800 partitions were reassigned, and later moved
   back. Now an instance that returns within a second gets its partitions back at once.
2. That was wrong for a host that is slow for good. On separate machines, four instances of one oversubscribed host lapsed every 0.5 s, regained their partitions
   each time, and the fleet fell from 35,000 to about 100 ops/s. Hence probation after a second lapse, and a smaller share for an instance with a long queue.
   Both are tested in the simulator only.
3. The delay may be the assigner's own. It measures silence on a clock that excludes its pauses, and needs a second coordinator to have missed the instance
   for half a lease. That report arrives before the lease expires, so it adds no delay.

## Electing the assigner

With a 500 ms heartbeat timeout, a rehearsal at a load average of 180 had no assigner for more than 10 s, so nothing could shrink the fleet. The timeout is
now 1.5 s, and a closed connection counts at once. The next rehearsal, at a load average of 150, always had an assigner again within a few seconds, but changed it ten times.
A coordinator is ineligible if it sees less than half of its peers' instances, which a short delay of its own could cause, so that count now
covers the last second.

## A steady fleet

In bursts on separate machines, partitions moved every second. Compaction, shares that followed each instance's estimated speed, and a tolerance of 15% could each cause that. Now a share is fixed unless the instance is an
[outlier](outliers.md), the tolerance is 40% in a settled fleet with idle time, and compaction waits a minute after the last change.

A partition's weight first counted a peer's request as two reads, and half a share gave it an instance of its own. That isolated a partition of `pipeline` whose owner was then 9% busy. A request now counts as one read, and the limit is 60%.
Timing each partition's operations was rejected on paper: a sample that includes 10 ms of steal outweighs a thousand others.
