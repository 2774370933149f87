# Exactly once without an outcome cache

## Problem

A mutation's outcome is stored with it, and must be looked up before the mutation runs. A store read per
mutation would add a round trip to every write.

## Options

1. Cache recent outcomes, with a watermark that eviction and claims raise. This costs memory and a map
   update for every write, and after a handoff every request that is in flight reads the store.
2. Use the attempt number. TCP delivers an attempt at most once and relays never resend, so a first attempt can
   have a stored outcome only if a retry overtook it. Keep one number per partition: the newest timestamp of any
   retry. A first attempt that is newer skips the lookup. Retries always read the store, after the writes decided before them are durable.

Option 2 was built. It keeps nothing per outcome, and costs a store read only for retries and for the first
attempts that are older than one. Its assumption, at most one delivery per attempt, is E2 in `invariants.md`.

## A mistake

The first version stored every error of a retry as its outcome, including a refusal for overload that was raised inside
the operation. Every later retry then replayed the refusal. A code review and the simulator found it independently.

## A timestamp from a server that has forgotten the time

After a clock had been 8 hours ahead and all servers restarted, a coordinator gave new clients its wall clock. Their first mutations were behind the stored horizon,
and ended as "outcome unknown". `TimestampScenarioTest` reproduces it.

| Option | Verdict |
|---|---|
| A new id whenever the request is young by the client's clock | Rejected: exactly-once would depend on a clock |
| The horizon follows the wall clock | Rejected: it keeps hours of outcomes while fleet time is ahead |
| Servers withhold the time until they have claimed a partition | Rejected: that partition may be an idle one with an old time |
| **A client without a recent answer asks the partition's owner** | Chosen. One round trip, which an idle client already spent on a routing query |
| **A new id if no attempt can have executed** | Chosen too. It covers the first write after a forward jump |

The first version followed the query's redirect to the root's owner, which would have sent every new client there.

## Whose outcome it is

An outcome was stored under its request's session, sequence and timestamp, all of which the caller chooses. Another user who sent the same id got the reply, with the attributes of a file that they could not see.

| Option | Verdict |
|---|---|
| Store the user in the value and compare | Rejected: another user could still take an id first, and make the real request fail |
| Session ids that the server signs | Rejected: a round trip per session, for the same effect |
| **The user is part of the key** | Chosen. A retry also reads the key of 0.1.0, which has no user |

Outcomes also expired only with a partition's next write, so an idle partition kept them for good. A timer now expires them.
