# One scheduler for a namenode's loop

## Problem

Four mechanisms divided a namenode's time, each with its own clock and timer: the executor's drain, admission's time slices, the handoff receiver's share, and the handoff sender's
400,000 entries per second. Admission and the executor asked each other whether they had a backlog. The drain's bound of 5 ms applied to each call, of which an iteration could make any number.
None of them had a test of its times, because the simulator charges no CPU time.

## Design

`LoopScheduler` has the queues and the only timer that yields to the sockets. [The architecture](../docs/architecture.md#overload) lists its classes.

| Option | Verdict |
|---|---|
| Strict priorities within one deadline | Rejected on paper. Once requests have used the slice, a fetched copy could be invalidated before its reader runs again, for ever |
| **A budget of its own for resumed tasks, per iteration** | Chosen |
| Background work only while the queues are empty | Rejected on paper: an overloaded instance could not hand off its partitions |
| **One share of measured time for sending and receiving partitions** | Chosen. The sender counted entries, although a new instance is fifty times slower |

These limits stay outside, because they protect something other than the loop: the reclaimer's entries per second, the filters' concurrent scans and `ReadWindow` protect the store,
and the cache's eviction passes protect the heap. `FlushScheduler` belongs to the transport, which clients use too.

## Result

**The code did not get smaller.** The other classes lost 120 lines, and the scheduler has 184, a fifth of them comments.

No scenario's stall bound was changed. On 16 virtual machines, two bursts to 62,500 operations/s with faults had worst windows of 39 / 81 and 19 / 40 ms, and longest operations of 475 and 369 ms.
They did not alternate with the earlier code, whose similar bursts had 422 to 885 ms.

The scheduler runs resumed tasks a little earlier in an iteration, which changed every simulated schedule. Two scenarios then failed:

| Scenario | Before | With the scheduler | Change |
|---|---|---|---|
| A failing rename of a busy hard link must end within 2,000 of the stream's links; 40 seeds | 824 to 2,097, 1 failure | 920 to 2,305, 3 failures | No back-off after a discarded error: 899 to 1,562 |
| 100 moves must share 2 to 4 confirmations; 30 seeds | Always 2 | Twice 1 | The test was wrong: one batch is the best result |
