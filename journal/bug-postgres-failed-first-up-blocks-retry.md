# A failed first `cluster up` blocked its retry on PostgreSQL

**Found by** the tester of the operator's tools, with `postgres-failed-first-up-blocks-retry`.

**Symptom.** The repeated command failed with "belongs to another cluster".

**Cause.** A store node had claimed the schemas for the cluster's secret and addresses, and the failed command then deleted both.

**Fix.** It keeps the new cluster's files once a node has claimed the schemas. Letting another cluster take unused schemas would admit two that start together.

**Cost.** The retry has the same ports.

**Test.** `ClusterCommandIT.failedFirstStartOnPostgresCanBeRepeated` fails without the fix.
