# An instance that renews its lease but cannot work

**Problem.** Only a lapsed lease moved partitions. In the simulator, a write through an owner that was cut off from the store
or from its peers for 20 s took 20.0 to 21.5 s. The remedy must move nothing when the store is down or slow: a takeover then
discards the caches that still serve reads.

## From a shard

| Option | Verdict |
|---|---|
| The instance stops renewing when a store call is old | Not built. A store outage would end every lease |
| It reports the age of its oldest call, and the assigner compares instances | Not built. Partitions are assigned in ranges, so in a small or idle fleet no other instance uses that shard |
| Every instance probes every shard all the time | Not built. Instances × shards log entries per interval, on an idle cluster too |
| While a call is stalled, the instance and its peers send that shard the same probe | Chosen. No store traffic without a stall, and the coordinator needs no shard layout |

The probe is a claim from an impossible epoch. A read would not do, because a follower answers it while the shard has no leader.

## From its peers

Timeouts of ordinary peer calls prove nothing, since the callee may be waiting for the store. So each instance pings the next three
in the ring of instance ids with every load report. All three monitors must agree: with two of three, two isolated neighbors in the
ring could demote a healthy instance.

The first version demoted instances when every link between namenodes was cut, because each had all of its monitors against it.
Now an instance that reaches none of its peers is not counted as a reporter.

## Result

`IsolationScenarioTest`, simulated time, 2 to 8 instances: the same write takes 3.0 to 3.5 s after a cut from the store, and 3.0 s
after a cut from the peers. No epoch changes during a store outage, a shard outage, a store round trip of 0.5 s or 4 s, a cut between two
peers, or a cut between all.

The tests that expect no move first failed with the mechanism disabled too: the fleet was still balancing after its start. They now wait for that.

## From seconds to one second

On real machines the audit then measured 5.5 and 8.4 s. The checks ran with the load report and were read with the autoscaler's sample, each twice a second,
and a direct client did not refresh its routes while the old owner still answered reads. Now the checks run every 200 ms, a change is reported with the next renewal, and the assigner
reads it at its next tick. A peer that has never answered gets 1.2 s more.

## A cut between two peers

The audit's 15.8 s stall followed a partition of a minority. The first guess was TCP's retransmission backoff, and it was wrong: sockets already have a 4 s user timeout, and
the store's logs show that some links stayed down for new processes too. The slow operations were those of light sessions, and began when two instances of the minority
returned. Those were draining, and only active instances could be isolated; they were demoted half a second after a resize made them active.

A cut between only some namenodes reproduced a stall of that kind: no instance is isolated, so operations waited for the whole cut. Moving partitions cannot help there, so an instance now pings a peer
that leaves its requests unanswered, and after 600 ms sends them through a third instance. Invalidations already have another route, the coordinators.

Median longest operation, under the simulated load of [takeover.md](takeover.md), and single cuts on its machines:

| Cut | Before | After | Real machines |
|---|---|---|---|
| An instance from the store | 6.0 s | 1.5 s | 1.5 s |
| An instance from its peers | 3.4 s | 1.1 s | 1.8 s |
| Some instances from some others, for 15 s (10 s on real machines) | 15.8 s | 1.2 s | 1.6 s, four times during the cut |
| A minority with a coordinator, for 6 s | 2.8 s | 0.6 s | 0.5 and 0.6 s |

In the last case a light session can draw a second cut-off relay: the longest of 40 seeds was 2.8 s.

## A host with several instances

The audit then cut off a machine with three instances, which stalled operations for 6.1 s. They monitored each other, so they were demoted one after another.
An instance now pings peers on other hosts, and its own report counts if it reaches none of them while they reach others. The first version of that rule failed
`cutBetweenAllPeersMovesNothing`, because the first report arrived while all others still looked connected. Requiring a second report failed too, probably when the cut ended. The finding must now last 300 ms.

## While instances join

A host that was cut off during a replacement of the fleet stalled operations for 3.1 s. Every join changed the ring, and each new neighbor got the 1.2 s for a first contact, even over an old connection.
New instances on that host were also given partitions. Now the ring has only owners, an established link gets no allowance, and an instance gets no partitions before a peer has answered it.
`isolationIsFoundAsQuicklyWhileInstancesJoin` failed its 2 s bound for all four hosts before, and passes with the three changes together.

That test cut the host too early, and the audit found two more causes of stalls as long as the cut:

- A new neighbor's count started at zero, so an isolated instance reported fewer than three peers and passed as connected. Three such instances demoted healthy ones.
  It now reports all its peers while none has answered. The audit's simulated cuts went from up to 11 s to at most 1.4 s.
- At most a third of the active instances could be on probation, which a large host exceeded during a scale-in. Isolation may now demote half of all members.
