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
