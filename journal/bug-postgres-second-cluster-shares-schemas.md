# Two clusters shared one database

**Found by** the PostgreSQL tester, with `postgres-second-cluster-shares-schemas`. One served what the other had deleted.

**Cause.** A schema recorded only its layout.

**Fix.** Format 4 has a store id in every schema and in the node's marker, and the owner's key ids and addresses. A node without the marker must share
one of each.

**Test.** `PostgresSetupTest.refusesTheSchemasOfAnotherClusterAndAMixtureOfTwoStores` failed before the fix, and passes with it.
