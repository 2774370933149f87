# Zones, and rebuilding a lost store node

## Problem

Nothing knew which machines fail together. A shard's replicas were three neighbours of `store.addresses`, so a rack with two of them stopped the shard.
A node that stayed lost left its shards on two replicas, where [the next restart waits for an operator](bug-store-lost-node-and-crash-stop-shard.md).

## The setting

| Option | Verdict |
|---|---|
| A setting `zone` per process | Every machine needs its own file, and nobody knows the zone of a node that has not answered |
| A zone in each data directory | Moving a machine would need a tool, and a format 4 store a migration |
| **One map `zones`, from host to zone** | Chosen. Store nodes also report their own zone and recall their peers', so a new node needs no restart of the others |

Recalling matters for `store remove` beside a dead node: without its zone, the target could be in it.
Risks are not `problems` of `spate status`, because `--wait` would then fail throughout the rolling restart that introduces zones.

## Placement

One planner serves the first placement, `add`, `remove`, `rebalance` and the rebuild. No move lowers a shard's number of zones; the leader checks that again, since a plan can be stale.
The first placement repairs the ring that clients assume, so their first guess is mostly right.
Evening out leaders one shard at a time left one of 12 nodes with two and one with none. Chains of changes fixed that.

## Who rebuilds

| Option | Verdict |
|---|---|
| The assigner, running `store remove` | It has no store client, and its successor would need the timers and the plan |
| An elected store node | A second election, for work that only a shard's leader can commit |
| **Each shard's leader, from a plan that all derive from their polls** | Chosen. There is no state to hand over, and a disagreement costs only balance |

- Both remaining voters must have timed the silence. One that was cut off or paused itself would otherwise move a replica of a node that had just restarted.
- A returning node cancels the copy. Merely not repeating the request is not enough: the leader would complete the change while the target deletes its copy.
- Any running node is a target, or a node that had returned after a rebuild could not take part in the next one. So `remove` and `replace` mark their node.
- Waiting for the end of a burst was rejected on paper: a burst lasts an hour, and a restart during it would stop the shard. The copy has a fixed rate instead, and a node takes part in one.
  The rate's effect on a burst was not measured. The log after the snapshot, up to 32 times `store.snapshot.mib`, is not limited.
- A leader that is killed during a rebuild waits for the lost node like any other restart. Only `store vouch` could end that, and nothing automatic may.

## What a lost zone showed

All figures are the simulator's virtual time, with a round trip of 2 ms and shards that elect for 450 ms. The real runs shared a machine with 20 to 60% CPU steal,
whose p99 was seconds without a fault. They show only that no operation failed, and that redundancy returned in 8 s.

**Starts went to the lost zone.** Its invokers count as available for 5 s, and its machines look the emptiest.
Shorter invoker timeouts would also affect clusters without zones. A zone now counts as lost when all its running instances have missed renewals. Two runs per cell:

| | Requests sent to the lost zone | Fleet is whole again |
|---|---|---|
| 6 instances, before | 6, 6 | in the 4th second |
| 6 instances, after | 0, 0 | in the 1st |
| 24 instances, before | 16, 19 | in the 4th or 5th |
| 24 instances, after | 0, 0 | in the 1st |

**Light sessions kept two dead relays.** The guess was that the election of an assigner and the store would add up. They overlap: direct clients stall for 0.4 to 0.5 s.
But one light session in nine had both relays in the zone, and replaced one after 375, 750 and 1,500 ms, from a stale list. That backoff protects an overloaded fleet, so it stays.
The session now refreshes the list, and once per interval replaces a failing relay that is no longer on it. The longest stall of each of 400 sessions, with 12 and with 24 instances:

| | p99, ms | Longest, ms |
|---|---|---|
| Before | 1,543; 1,541 | 3,363; 3,362 |
| Replacing at the next attempt | 1,541; 1,032 | 1,543; 1,542 |
| **Also ending the attempts that wait** | 692; 951 | 1,030; 1,032 |

**Headroom** is in spares, half the fleet with three zones, because idle instances would raise the cost of every burst by half. A fixed fleet has few or none, and its
replacements wait up to 5 s for room under the maximum, until the lost invokers count as unavailable. The autoscaler still counts a lost zone's cores.

The first run of the scenario reported a recovery in 0 s, because its baseline was already overloaded. A p99 above 350 ms is now never normal.
