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
attempts that are older than one. Its assumption, at most one delivery per attempt, is E2 in `docs/architecture.md`.

## A mistake

The first version stored every error of a retry as its outcome, including a refusal for overload that was raised inside
the operation. Every later retry then replayed the refusal. A code review and the simulator found it independently.
