# A node of another store upgraded an earlier version's schemas

**Found by** a tester of upgrades, with `postgres-node-of-another-store-claims-old-schemas`.

**Symptom.** A staging cluster was started once with the URL of a stopped production cluster of 453971e3, and wrote its own store id and owner into the schemas. Production then started with neither version.

**Cause.** [The guard](bug-postgres-new-cluster-claims-old-schemas.md) took any marker file as proof that the node had served the schemas. Only an empty one is from an earlier version.

**Fix.** A used schema without a store id is upgraded only by a node with an empty marker. An interrupted upgrade can be repeated, because the marker is replaced last.

**Cost.** After a database is restored from before its upgrade, the operator empties [every marker](bug-postgres-restored-database-remedy-strands-other-nodes.md), as the error says.

**Test.** `PostgresSetupTest.nodeOfAnotherStoreDoesNotUpgradeTheSchemasOfAnEarlierVersion` failed before the fix.
