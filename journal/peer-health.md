# One estimate of a peer's health

## Problem

A namenode judged its peers in three places. `PeerMonitor` pinged a ring for the assigner, `IndirectRoutes` pinged peers with overdue requests, and the invalidator kept a set of suspects.
The first two both declared a peer unreachable after 0.8 to 1.0 s. None noticed a closed connection, so each request for a killed owner opened a connection, failed, and backed off for up to 80 ms.

## Decision

`PeerHealth` observes every reply and every close of the instance's RPC client, and keeps a record only for a peer that is silent. A request for a peer that is reconnecting waits for
a reply to a ping, the next routing table, or the indirect route. Resending the failed request inside the namenode would be quicker still, but an attempt must be delivered at most once (E2).

`Timeouts` derives the timeouts of failure detection from the lease, with the same values as before at 250 ms. Clients learn the lease from routing replies. They do not
scale down, because a short lease says nothing about a client's network.

The gate was the simulator's stall bounds, which all held unchanged.

Four constants of the invalidator still assumed 250 ms. With a shorter lease, an owner bypassed a frozen relay only after the acknowledgements were overdue, and so revoked the relay's whole group.
With 2 s, a call failed before that timeout. They are now in `Timeouts`, and `SharingScenarioTest` freezes a relay under leases of 100 ms and 2 s.
The timeouts of connections and of whole requests stay fixed: they depend on the network and on the client's longest interval, and a request that times out during a revocation is only resent.

## What is left of the seventeen heuristics

A review counted seventeen places that judge a process's health. Five are deleted, four are inputs of one outlier score, two are records of the coherence protocol, and six remain.

| Heuristic | Now |
|---|---|
| `PeerMonitor`, `IndirectRoutes`, `Invalidator.suspects` | Deleted: `PeerHealth` |
| `InstanceSpeeds` | Deleted: [the outlier score](outliers.md) |
| `TimeoutScale` | Deleted: [the client's detector per link](client-failure-detection.md) |
| Probation, `Isolation`, `isStarved` | Parts of `OutlierDetector`: its action, one of its inputs, and its test for a common cause |
| `StoreMonitor` | Supplies that input. A shard is no peer: only a comparison with peers' probes tells a cut from an outage, in which nobody may be ejected |
| `SharerTable.ping` | A step of C4. A write needs an answer from the last 50 ms from each of hundreds of sharers. `PeerHealth` would have to ping all pairs at that rate |
| `LostSharers` | No estimate: it records completed revocations, on which safety depends |
| `Fleet.isLive`, `isSuspectedByPeers` | Remain. They are the lease's expiry and its confirmation by a second coordinator, and both follow from `Timeouts` |
| `CoordinatorLink` | Remains. It only bounds what queues for a paused coordinator. The lease lies below the RPC client that `PeerHealth` observes, and must not depend on it |
| The client's `Link`, `OperationRouter`, `RaftTransport` | Remain: each is the one estimate of its process for its kind of server |

## A direct session's relay

A direct session pinged only owners. An idle relay that held a request for a takeover therefore looked lost after 200 ms, and the resend competed with the held attempt at the successor.
The session now pings a relay too, and leaves the attempt with one that answers and has a lease, for up to 400 ms, as a light session does. `ReroutingScenarioTest` allows no refusal.
