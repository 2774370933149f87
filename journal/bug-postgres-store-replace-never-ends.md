# Moves of replicas never ended on PostgreSQL

**Found by** the tester of the operator's tools, by reading. It has no script.

**Symptom and cause.** `store add`, `replace` and `remove` repeated their request for ever, because a node on PostgreSQL ignores it.

**Fix.** They fail, and say to change `store.addresses`.

**Test.** `PostgresStoreTest.refusesToMoveReplicas` failed before the fix.
