# Edge cases at full size

**Problem.** The edge-case tests used thousands of files, and their "clients" were threads on two sessions. `-DfullSize` now runs
the same code with millions of files, and with a session and sockets for each client.

**Ten thousand clients never finished.** Each makes a directory, creates a file and renames it into one directory. With 10,000 light
clients on one event loop, operations ran into their two-minute deadline, while no server logged a fault. 5,000 clients finished in 5 s.

The first guess was the limit of 20,000 open files. The process had 1,521 open, down from 10,146 at the start. There were two causes:

1. Under overload a light session opens a second link, and replaces one of its two if failures go on. It closed the standby,
   which by then was the link that answered. 9,000 sessions lost their only connection within a second.
2. A loop starts six connections per iteration, and 10,000 timers made iterations long. The queue grew longer than the time after which
   a client gives up on a link. In arrival order, every attempt had been abandoned by its turn, and its retry joined the back.

| Variant | Time for the 30,000 operations |
|---|---|
| Before | No progress after 9,543 |
| Newest queued connection first, abandoned ones dropped | 22 s and 32 s |
| That, and a session keeps its only responsive link | 4 s and 4 s |

The second change was not measured alone. More connections per iteration was not tried: that bound protects a namenode's lease. The runs
used 14 shared cores of a 32-core AMD EPYC machine and three namenodes.

**The growing fleet.** 6,000 clients lose all three namenodes while the fleet grows.

| Instances | Client loops | Result |
|---|---|---|
| 100 | 1 | Failed twice. In the second run the 14 cores had no idle time for four minutes, and no coordinator stayed the assigner. Compilers used a third of the namenodes' CPU, and their event loops less than half |
| 28 | 1 | Failed twice, on an oversubscribed machine. After two minutes a client was still trying a dead address |
| 28 | 12 | Passed in 133 s, with hundreds of lapsed leases |

We blamed the servers' CPU alone, and the failures at 28 showed a second limit in the test: one saturated client loop opens about 100 connections a second.
With three instances, all 6,000 clients resumed in 42 s on one loop and in 18 s on twelve. The test now has a loop for each 500 clients.
With 100 instances on 14 cores it then passed both runs, after the changes of [send-pacing.md](send-pacing.md) and the new collector; the first had 610 lapses.
In the second, the test's own process briefly ran out of file descriptors. 6,000 clients on one loop were not run again. Nothing stops an operator's minimum from starting more instances than the cores can carry.

**Left.** A client's first operation takes 12 ms, most of it the wait for the 10 ms timer after the routing reply. Each `SpateClient` has its own
timer, so for thousands of sessions in a process, one `ClientCore` is much cheaper.
