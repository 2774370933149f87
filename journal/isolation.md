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
peers, or a cut between all. No cut was measured on real machines.

The tests that expect no move first failed with the mechanism disabled too: the fleet was still balancing after its start. They now wait for that.
