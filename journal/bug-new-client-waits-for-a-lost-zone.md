# A new store client waited for a lost zone

**Symptom.** `store.addresses` listed three nodes of zone a first, and all three were frozen. The first operation of a new client took 4.5, 5.4 and 4.5 s.
With the zones interleaved in its list it took 0.3, 0.7 and 0.6 s. Both were measured on a busy machine. The instances that replace a lost zone's are such clients.

**Cause.** A client first assumes that a shard is on three neighbours of the list, and a slow call probed only those. Other nodes were tried one per round of the three, after reconnect timeouts.

**Fix.** While no node has confirmed a route, a call on a silent link probes every known node. A confirmed route spans the zones, so it needs no more.
Deriving the first guess from `zones` would not cover replicas that have moved since.

**Test.** `SilentZoneTest`, which needed 4.4 s of virtual time without the fix and must now finish within an election timeout.
