# The cost of one FUSE request

**Problem.** A request that the mount refuses at once took 105 to 146 µs, and 12 µs with the caller and the mount on one CPU. The guess had been Java's upcalls and reflection; the cost was waking two idle CPUs.

## The request loop

| Loop, at af1979db, on a 32-core virtual machine at a load average of 5 to 100 | A server in C | The mount |
|---|---|---|
| Blocking reads | 90 to 97 µs | 105 to 146 µs |
| Spinning on `poll` | 23 to 26 µs | 40 to 49 µs |

`RequestLoop` replaces libfuse's loop. One thread spins for 100 µs after a callback, and backs off when that fails or is preempted. The others wait in a one-shot epoll, which is armed whenever nobody spins, so a callback may block without any handoff.
Epoll also wakes the thread that ran last, where the device's own queue wakes the one that has waited longest. Surplus threads exit after 10 s, and the timer for killed callers runs only while a request does.

Three mounts alternated on four shared cores, with 10,000 refused `getxattr` calls per round. Cells are the medians of rounds 2 to 4, in µs.

| | libfuse's loop | Epoll alone | **Epoll and the spin** |
|---|---|---|---|
| Consecutive calls | 49, 50, 46 | 52, 52, 40 | 34, 34, 25 |
| The mount's CPU time for each, in round 4 | 20 | 20 | 33 |
| 300 µs between calls | 89, 94, 83 | 86, 86, 93 | 79, 81, 84 |
| The mount's CPU time for each, in round 4 | 40 | 54 | 50 |

So the spin costs CPU time only while a caller waits for the mount anyway. [Concurrent callers](concurrent-mutations.md#what-each-change-gained) are faster without it.

## Options that lost

- af1979db also disarmed epoll before a reply's write, because the caller's next request can arrive before that returns. A callback that blocks after its reply, as a release does, would then stop the whole mount.
- Its first version let the spinning thread exit when many were idle, which hung a mount with 500 callers.

libfuse 3.14 does not send `FUSE_PARALLEL_DIROPS`, so the mount adds the flag itself. Without it, the kernel sends the lookups of one directory one at a time.
