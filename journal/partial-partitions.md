# A server that only its callers cannot reach

## Problem

[Isolation](isolation.md) and the store's elections rely on what servers see of each other. Two network partitions leave all of that intact:
a store leader that only the namenodes cannot reach, and a namenode that only the clients cannot reach.

The simulator could not show the first, because its namenodes called a model of the store directly. One seed in five now runs the production store client and
`StoreServer` on the simulated network. With that, a cut of 7 s stalled operations for 7.0 s: the followers kept redirecting to their leader, and no instance was isolated, because all failed alike.

## The store node

| Option | Verdict |
|---|---|
| The leader hands over when no namenode has been heard | Not built. An idle store looks the same, and one namenode that is heard hides all others |
| Namenodes report the leader to its followers, and enough reports depose it | Not built. It needs a quorum rule over a fleet of changing size, and has no answer if different namenodes reach different nodes |
| **A follower relays** | Chosen. It is a decision of one client about its own traffic, so nothing moves and no report has to be believed |
| A tunnel with its own connections for each namenode | Not built. A frozen leader looks the same at first, so 600 namenodes would start 2,400 handshakes on the followers' Raft loops during the election |

The relay therefore uses the client's existing connection, and one connection to the leader for all clients. It renumbers the operations.

A client first sends only a probe through the follower, and moves its calls when that is answered while the direct link is still silent. Relaying the calls at once would send
every commit twice to a leader that is merely slow. The same rule replaces a relay that fails. Any message on the direct link ends the detour.

## The namenode

I expected to need reports from clients, and a rule against a hostile one. But a client already asks another instance to relay once its link is suspect, and the first simulation
stalled for only 0.24 s. The long stall came from the retry budget: each attempt past it waited another 1 to 2 s, although the owner was not overloaded.
Now the first relayed answer of that owner, while its link is still silent, releases all attempts on the link.

Ejecting the instance would also restore the clients' caches, which get no grants through a relay. It was not built: the assigner would have to trust clients, and could not
satisfy two clients that reach different halves of the fleet.

## Results

The longest operation of 48 workers on six instances, in simulated time (`PartialPartitionScenarioTest`):

| Cut | Before | After |
|---|---|---|
| A store node from all namenodes, in either direction or both | the whole cut | 0.27 to 0.29 s |
| Each namenode from two of the three store nodes | the whole cut | 0.28 s |
| A store node from all namenodes, and then from a follower too | the whole cut | 0.27 to 0.31 s |
| One or three namenodes from direct clients | 0.22 to 0.24 s | 0.22 to 0.23 s |
| Five of six namenodes from one direct client | 0.43 s | 0.29 s |
| A namenode from a client with 300 operations in flight | 2.2 s | 0.26 s |
| One or three namenodes from caching clients, whose leases writers wait for | 0.53 to 0.63 s | the same |
| Three of six namenodes from light sessions | 1.9 s | the same |

The last row is over the bound for one namenode. A light session knows no routes, and at that commit tried a new relay after 375 ms, then twice that. I left it, because a shorter interval
would multiply the handshakes of thousands of sessions during an overload, which [was a problem before](client-failure-detection.md).

With real processes, `nft` dropped the packets for 7 s in a network namespace, under the chaos runner's checked load of 300 operations/s. The whole cluster had 4 cores of a machine with a load average
of 100 to 200, and the builds ran half an hour apart, so these single runs show only that the long stall is gone. No answer was wrong.

| Cut | Before | After |
|---|---|---|
| None, as the first load of a new cluster | 3.7 s | 2.6 s |
| A store node from the namenodes, both directions | 8.0 s | 0.99 s |
| The same, only its replies | | 0.54 s |
| A namenode from the clients, both directions | 1.5 s | 0.65 s |
| The same, only its replies to caching clients | 1.4 s | 0.75 s |

Through two leased mounts, beside a backup on the same cores, the longest system call took 2.6 s without a cut, 1.0 s with the store node's, and 1.2 and 1.8 s with the namenode's.
The chaos runner's own faults took up to 1.7 and 1.1 s there, against 0.7 s without one. The bound of 1 s has not been checked on an idle machine.

My first real run of the fix still stalled for 8 s. Its rules admitted only the store's existing connections, and so dropped the relay's new one.
A follower must be able to connect to its leader; if none can, the leader [hands over](bug-store-unreachable-leader-keeps-leading.md) only once the heartbeats stop too.
