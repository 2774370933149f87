# Fleet time from a majority of clocks

## Problem

Fleet time was the maximum of all servers' wall clocks, and partition headers stored it. With release 0.1.0, one coordinator whose clock was a year ahead
for 8 s moved every later timestamp a year ahead, through restarts. Nothing reported it, and `Idempotency-Key` requests fell behind the outcome horizon.

## Which clock counts

| Option | Verdict |
|---|---|
| Ignore a step above a threshold | Rejected: a clock can be wrong at its start, and a real correction looks the same |
| The second-fastest clock of all servers | Rejected: a coordinator and its machine's namenodes share one clock |
| **The median of the coordinators** | Chosen. They already exchange heartbeats, and a lease needs their majority anyway |
| Instances break a tie between two coordinators | Rejected: the wrong coordinator's machine may have most of them. The previous median breaks it, or else the slower clock |

Spreading the maximum of extrapolated values makes the fastest *monotonic* clock set the rate, and its lead only grows. So a namenode's samples expire
after two windows of 1 s, its renewals carry only values that it has received, and coordinators take the majority of their estimates too.
A coordinator ignores a renewal's lead below 250 ms, which would otherwise feed its own extrapolation back.

## Repair

| Option | Verdict |
|---|---|
| Run slow until the clocks catch up | Rejected: a year takes ten years at 10% |
| Keep an internal time, and subtract an offset for users | Rejected: files that are already stamped stay in the future, and every use of a time must choose its kind |
| Clamp future times to now | Rejected: an output and its newer input get equal times, and `make` skips the rebuild |
| **Offline, map the future times linearly to end now** | Chosen. A plan and a resume key in the headers make it repeatable |

Lowering the outcome horizon is not enough for exactly-once. With a lead of an hour, an expired id's timestamp comes around again within the hour.
So ids carry a time epoch, and one of an earlier epoch is looked up but never run. Its outcome stays under its key until time passes it.
An id that its caller chose has no epoch. It is safe if it has the true time, because the new horizon is never below an expired true time.

The birth watermark needs nothing special: it becomes an upper bound of every mapped birth time.

## Wrong guesses

- The first version let an id of an earlier epoch run up to the stored fleet time. Random seeds showed clients that had seen a later time than any header.
  They were refused retryably for ever. A timestamp in the future now gets a lookup and then "outcome unknown", and the client resets its estimate.
- That reset was missing at first. A client with a clock 2% fast had relied on fleet time running at the fastest rate.
- Routing table versions come from fleet time, so a running client kept its table from the future. It now drops a table when server time is behind the table's.
- `ControlClient` was changed to keep a slow call open, and at first did not resend it. A coordinator drops requests during its first lease duration, so `cluster up` took a minute.

## Measured

Single runs on a shared 32-core machine at a load average of about 80, with three store nodes on loopback and 4 threads. A preloaded library shifted the wall clock of single processes.

| Namespace | `repair-time --apply` | `fsck` |
|---|---|---|
| 6 entries, affected under 0.1.0 | 9 s | |
| Over 6 million entries, 816,963 affected timestamps | 45 s | 20 s |
