# Pipelined handoffs

## Problem

A successor had one request in flight per donor, and a reply holds about 512 entries. The donor's latency therefore set the rate, and a slow donor, which most needs to lose its partitions, lost them slowest.
Idle entries counted against a reply although they are not sent. The successor paused 200 ns per byte, which suits a cold instance and holds a warm one to 5 MB/s.
A donor that left the routing table between two requests was noticed only by a timeout of 1.5 s.

## Decision

- Up to eight requests are in flight per donor. The window and the batch grow while the donor releases all that is requested, and shrink when it does not.
- The successor measures the time that it spends on restoring, and keeps that to a fifth of its loop.
- A donor that leaves the table loses its queued partitions at once.
- A busy client sends through another namenode while its connection to a new owner opens.

Pacing the donor by measured time was rejected: it is charged only after the drain, so dozens of successors could all be admitted first. Its limit of entries per second stays.

## Result

In the simulator, with replies delayed by 200 ms, 250 partitions move within 1.5 s of the first. On 4-core virtual machines, in one rise from 3 to 12 instances at up to 55,000 ops/s,
resumed spares owned 1,024 partitions in the first or second report after they joined. Without a fault, p99 in those seconds was 13 to 56 ms for reads and 32 to 103 ms for writes,
against about 25 and 60 ms afterwards. The change was not timed alone.
