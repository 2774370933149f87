# One scheduler for a namenode's loop

## Problem

Four mechanisms divided a namenode's time, each with its own clock and timer: the executor's drain, admission's time slices, the handoff receiver's share, and the handoff sender's
400,000 entries per second. Admission and the executor asked each other whether they had a backlog. The drain's bound of 5 ms applied to each call, of which an iteration could make any number.
None of them had a test of its times, because the simulator charges no CPU time.

## Design

`LoopScheduler` has the queues and the only timer that yields to the sockets. [The invariants](invariants.md#overload) list its classes.

| Option | Verdict |
|---|---|
| Strict priorities within one deadline | Rejected on paper. Once requests have used the slice, a fetched copy could be invalidated before its reader runs again, for ever |
| **A budget of its own for resumed tasks, per iteration** | Chosen |
| Background work only while the queues are empty | Rejected on paper: an overloaded instance could not hand off its partitions |
| **One share of measured time for sending and receiving partitions** | Chosen. The sender counted entries, although a new instance is fifty times slower |

These limits stay outside, because they protect something other than the loop: the filters' concurrent scans and `ReadWindow` protect the store,
and the cache's eviction passes protect the heap. `FlushScheduler` belongs to the transport, which clients use too.

## Result

**The code did not get smaller.** The other classes lost 120 lines, and the scheduler has 184, a fifth of them comments.

It gains no speed by itself. The [commit windows](store-overload.md) and background work need its queues.
On 16 virtual machines, two bursts of its first version (af1979db) to 62,500 operations/s with faults had worst windows of 39 / 81 and 19 / 40 ms. They did not alternate with the earlier code.

The scheduler runs resumed tasks a little earlier in an iteration, which changes every simulated schedule. No scenario then showed the [livelock of wounded moves](bug-wounded-moves-livelock.md)
when its fix was removed, so `OperationExecutorTest` now wounds a queued task directly.

## Bursts of resumed tasks

While resumed tasks were queued, a slice ran one request per 5 ms. That is right in an overload, but a takeover gives each survivor about 55 ms of reruns at once, and nearly every read of the fleet then waited for them.

| Option | Verdict |
|---|---|
| End the slice at the first request that suspends | Rejected on paper. After a takeover that is every seventh, and a loop receives 55 in 5 ms |
| Requests always go first | Rejected on paper. Cold reads are cheap to start, so their reruns would queue without bound, in front of operations that hold locks |
| **1 ms for resumed tasks and up to 3 ms for requests, until a backlog is 200 ms old** | Chosen. Its [measurement](against-af1979db.md#policies-that-alternated-within-a-run) does not isolate the gain |
