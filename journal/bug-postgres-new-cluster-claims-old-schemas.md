# A new cluster took the schemas of an earlier version's cluster

**Found by** the fixer of [the second cluster](bug-postgres-second-cluster-shares-schemas.md), as an untried lead. `postgres-new-cluster-claims-old-schemas` shows it with 453971e3.

**Symptom.** `cluster up` with the URL of a running cluster of format 3 succeeded, and upgraded its schemas. Both clusters then used them, and neither version of the real owner could start again.

**Cause.** Formats 1 to 3 record no owner, and a running node never checks the format again.

**Fix.** The first upgrade of a schema is refused while a session named `spate` is connected to its database, which also stops a copy of the old cluster's directory. A starting node calls its sessions `spate-start`.
A used store is also upgraded only by a node with the marker file that every release has written, which protects a stopped cluster.

**Cost.** A node connects twice, so a silent host delays its start twice. If all nodes have lost their directories, the operator creates the marker, as the error says.
A copy of a stopped cluster's directory still upgrades the schemas, because nothing tells it from the original.

**Tests.** In `PostgresSetupTest`, `newClusterDoesNotUpgradeTheSchemasOfAnEarlierVersion` and `upgradeIsRefusedWhileANodeOfAnEarlierVersionRuns` failed before the fix.
