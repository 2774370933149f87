# Ordinary PostgreSQL set-ups could not serve

**Found by** the PostgreSQL tester, with `postgres-publication-blocks-start`. The others are `postgres-repeatable-read-default-fails-first-start` and
`postgres-changed-addresses-leave-shard-leaderless`.

**Cause.** The `format` table had no replica identity. The snapshot preceded the wait for the advisory lock. Two nodes with different address lists
each deferred to the other.

**Fix.** `REPLICA IDENTITY FULL`; read committed in every session; a node defers only to a peer that reports the same list.

**Test.** `PostgresSetupTest` failed before the fix, and passes with it.
