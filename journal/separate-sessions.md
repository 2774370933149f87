# Sessions with their own sockets

**Problem.** 40,000 light sessions saturated 51 namenode machines and 14 generator machines near 140,000 operations/s.
We reproduced that with 6,000 sessions and 36,000 operations/s on 6 namenode machines. All have 4 cores, a user-space tunnel and up to 20% CPU steal.
Each figure is one run.

## Where the time goes

| Suspect | Finding |
|---|---|
| Packets | The steady cost. A request, its reply and the reply's ACK cannot be batched. At 6,000 operations/s an instance's loop used 60 to 70% of a core, against 50% with shared connections. Executing operations was 17% of its samples and flushing 22%. The tunnel took another 90% of a core. |
| Generator | One thread used 57% of a core at 12,000 operations/s. The saturated run had asked 17,900 of one thread. Netty's leak detector took 3%, and is now off. |
| Reconnects | The cause of the collapse; see below. |
| TLS handshakes | About 0.6 ms of a server's loop and 0.9 ms of a client's. A ramp's 670 per second are harmless; a reconnect of every session is not. |
| Routing tables | None is pushed to a session. |
| Timers | No timer was among the 30 costliest methods. |
| Relaying | With two instances, whose relays batch well, each served 12,000 operations/s at 70 to 75% of a core. With six, the same CPU served half of that. |

## The collapse

Any timeout or refusal made a session open a second connection. One lost owner therefore cost a handshake per session, the handshakes caused more timeouts,
and the autoscaler answered the CPU load with cold instances, each of which received its share of connections at once.

| Client, cumulative | Generator machines | Fleet | Fault interval | Connections opened per second | Worst-window read p99 |
|---|---|---|---|---|---|
| Unchanged | 2 | 6 to 17 | 10 s | 790 | 15 s |
| Ping the relay before leaving it; spread moves over 10 s; key exchange off the loop | 2 | 6 to 19 | 10 s | 1,470 | 17 s |
| Timeouts grow while operations are slow | 3 | Fixed at 6 | 10 s | 190 | 3.2 s |
| Shared connections, for comparison | 3 | Fixed at 6 | 10 s | | 0.14 s |

A fault every 10 s takes a sixth of this fleet, seven times the share at full size. The last two rows also have another generator and a fixed fleet, so we repeated both ends under equal conditions:
three generators, default autoscaling, a fault every 35 s. The newer build also has the faster takeover and the warm-up of joining instances.

| Build | Fleet | Connections opened per second, after the freeze | Worst-window p99, read / write | Unfinished | Server CPU per operation |
|---|---|---|---|---|---|
| b0edf09 | 6 to 15 | 1,070 | 9.4 / 9.5 s | 12 | 425 µs |
| b461965 | 6 to 9 | 56 | 0.47 / 0.75 s | 0 | 328 µs |

By itself:

- **The ping** saves the second connection when only the owner stalls (`SessionTest.stalledOwnerMakesNoLightSessionConnectElsewhere`).
- **The key exchange** was 14% of an instance's samples at 250 connections per second, and now runs on another thread.
- **Growing timeouts** leave one attempt per operation at a round trip of 400 ms (`SessionTest.lightSessionStopsResendingOnACongestedNetworkAndRecovers`).
- **Spread moves** were not measured apart.

## Wrong guesses

- A ping alone would end the reconnects. Under congestion pings time out too, and each adds three packets: the second row is worse than the first.
- A session could wait 1.5 s for a relay that answers, because the relay reports a replaced owner. `SessionTest.failedOwnerStallsAtMost600Millis` has a relay that does not, so
  the session resends after 400 ms, on the same connection.
- Every slow operation could double the timeouts. One failover stalls all concurrent operations of a session, and the next stall lasted 1.0 to 1.7 s in the simulator. Overlapping operations now count once.
- The generator's send pacing explained the latency. Without it, and with two threads, read p50 went from 14 to 16 ms.

## Also found

A killed instance's replacement started beside a running instance, because the invoker's state still listed the dead one. The pool now forgets an instance when it exits.

## What is left

- After a reset, one generator thread needs about 5 s to reconnect 2,000 sessions and clear their backlog. Separate processes would share that work.
- The generator's sessions share one address sample and one retry budget per thread. Real processes would each ask a coordinator once.
