# A thousand clients, and two hundred mounts

**Problem.** Every published burst came from 12 clients. The site has 1,000 compute nodes, each with one mount, its own connections and its own cache.

## Questions for separate machines

1. Does the burst hold with 1,000 caching clients? On 32 cores, `pipeline --clients nodes` rising to 100,000 ops/s fell behind near 60,000. But the generator was saturated too (its own delay had a p99 of 1.3 s),
   and servers and generator together used all cores, so that run cannot tell whether the service or the machine is the limit.
2. Do 200 real mounts carry 250,000 system calls a second? A mount uses 70 ms of CPU time a task, so the mounts alone need 120 cores. Two mounts saturate one machine's share at 13,500 calls a second.
3. Do three store machines, with the coordinators, carry 250,000 ops/s over a real network, where each packet costs more than on loopback?
4. What does the loss of a zone cost at that rate? On one machine the lost third's cores go to the survivors, and nothing is lost silently below TCP.

A quarter of the size goes first, since it already shows the cost of each client, and whether a mount works on these machines.

5. In the first quarter, the loops were 97% busy with 250 clients, and the fleet stayed at one instance per machine although half of the cores were idle. Do more instances help, or are the machines' tunnels the limit?

## The quarter

Virtual machines with a round trip of 2 ms and TLS: three of 4 cores for the store and the coordinators, 10 or 12 of 4 cores for namenodes, and 10 generators of 8 cores. Each row is one run, rising in 30 s to 62,500 operations
or system calls a second, with a fault every 10 s and `client.cache.mode=leased`. These are all runs. None had a wrong answer. Pairs are reads / writes.

| Clients | Fleet | Worst-window p99, ms | p50, ms | Unfinished | Server CPU, µs | Requests per operation |
|---|---|---|---|---|---|---|
| 10 without caches | Default, 10 to 14 | 130 / 193 | 4.6 / 22 | 0 | 216 | |
| 250 with caches | Default, 10 to 13 | 3,572 / 3,703 | 7.6 / 39 | 0 | 259 | 0.84 |
| The same† | At least 24 | 1,049 / 1,303 | 5.2 / 46 | 0 | 477 | 0.75 |
| The same† | At least 36 | 3,424 / 3,736 | 20 / 94 | 0 | 568 | 0.78 |
| `tasks` on 50 new mounts, 640 workers | Default, 10 to 13 | Infinite; about 25,000 calls/s | | 42% | | |
| On 50 mounts after a minute at 2 tasks/s each, 2,000 workers‡ | At least 24 | Infinite; about 37,000 calls/s | | 23% | | |

† Seven of the ten generators: the results of three were lost with the machines. ‡ Three of the ten; four more were ended before they had written a report. All files had at most 4 KiB.

**Every target for many clients is missed**, so the full size was not run. [Counting the messages](cache-traffic.md) later refuted the suspect below, and changed the autoscaler's rule.

- **A thin connection costs an instance about 200 µs a request.** Ten instances were 81% busy at 41,000 requests a second, and 97% at the peak. With 10 clients the same fleet kept up.
- **The autoscaler did not grow.** Its log has no decision. By its code, a queue gets more than one instance per four cores only if the loops have a core for 80% of the time, and here they waited for the host and the tunnel.
- **Lifting that limit is not enough.** 24 instances ended the backlog but nearly doubled the CPU time of an operation, and 36 were worse. Their slowest instances were still compiling, and each machine had only one tunnel. So the limit stays for now.
- **Renewals are a suspect, and were not counted.** Every client uses every instance, so there can be clients × instances / 0.23 s of them: 26,000 a second here with 24 instances, and 170,000 at the site with 40.
  No request rate includes them, or the invalidations' acknowledgements. Count them first. A lease that one message renews for all instances would remove that product.
- **A mount compiles for minutes.** New mounts used 5 of a machine's 8 cores at 17 tasks a second. After the warm-up, a quarter to a third of each mount's CPU time was still the optimizing compiler's.
  At the site a mount gets 250 calls a second, so it stays in that state for long.
- **A task is about 45 serial commits.** Writing calls had a median of 87 to 124 ms in these runs, against 20 ms at the start. Why the second run stopped at 37,000 calls a second, with a quarter of the generators' cores and half of the sampled namenode machine's idle, is not known.
  In the first, one partition kept an instance 70% busy by itself.
- **Three store machines of 4 cores** had one idle core each at 62,500 ops/s. Two thirds of their busy time was the kernel's, for 65,000 TCP segments a second each. They cannot carry four times that, so question 3 needs larger machines or fewer packets.
- A killed and restarted mount gave no wrong answer here. On one machine it [had](mount-command.md#a-dead-mount).

## A lost zone

The same machines in three zones, 10 clients without caches at 62,500 ops/s, and no other fault. One zone was cut off silently, lost its power a second later, and returned after 20 s. The figures are from seven of the ten generators.

| | Before | The second after the cut | 4 s after it | From 6 s after it |
|---|---|---|---|---|
| p99 of one second, reads / writes, ms | 22 to 141 / 61 to 237 | 737 / 922 | 238 / 322 | 42 to 69 / 99 to 168, until the zone returned |

No operation failed, and the longest took 1.45 s. All shards had three replicas again at the first check, 17 s after the return. The full rate, and a fourth zone, were not run.
