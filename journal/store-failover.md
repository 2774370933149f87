# Store: failover within a second, without false elections

## Problem

A lost leader may stall writes for one second at most, yet a busy machine must not cause elections.
JRaft checks for a silent leader once per election timeout plus a random delay, so detection takes up
to two timeouts, and a split vote adds a third. An early trial with 300 ms stalled for 0.4–1.9 s.

## Options

A 150 ms timeout meets the bound but is within reach of a garbage collection or a slow fsync. Instead
the timeout is 500 ms, and:

- The check runs every 100–200 ms, independently of the timeout.
- Of two pre-votes that a replica sees within 60 ms, the worse one is dropped if it comes second.
  This is meant to prevent split votes; its effect was not measured alone.

At 2,000 commits a second with a load average of 60–80 on 32 cores, the longest stall was 0.57–0.69 s
in 11 kills and 0.65–0.80 s in 5 freezes.

## What went wrong

- At a load average of 86, leaders resigned ("Majority of the group dies") whenever their followers
  were silent for 450 ms. No read depends on a leader's lease here, so a leader now waits 2 s, and
  refuses pre-votes while it leads.
- Leadership returned to a restarted node as soon as it had caught up. The longest stall around five
  rejoins was 66–583 ms. A node that missed writes now has to keep up for 3 s first, and five rejoins
  gave 30–209 ms. Both runs were noisy, and the later transfer may fall outside the measured window.
- A test that replaces all three configured nodes failed once under load. The last of them deleted its
  replica before the operator's client polled again, and then named no other node. A status now
  includes every peer that the node knows.

## A client that missed replaced followers

`MembershipTest` timed out on an idle machine after all three nodes had been replaced and the leader stopped. By the code, a client learned
replicas only from redirects and from the probes that follow a slow call. A leader that stays causes neither, so the client knew no live node. A client
that is sending now asks for each shard's route every 200 ms, in the message that carries its operations. A client that is idle
while every node that it knows is replaced still needs a new `store.addresses`.
