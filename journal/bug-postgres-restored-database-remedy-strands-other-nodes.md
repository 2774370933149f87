# The remedy for a restored database started only one node

**Found by** the tester of [the marker's check](bug-postgres-node-of-another-store-claims-old-schemas.md), which caused it, with `postgres-restored-database-remedy-strands-other-nodes`.

**Symptom.** PostgreSQL was restored from before the upgrade, and one node's marker was emptied, as the error said. The other nodes then exited with "belongs to another store".

**Cause.** The repeated upgrade draws a new store id, and the other markers have the previous one.

**Fix.** The error names the markers of all nodes. The script passes with `CONTROL=1`, which follows the new text. Without it, it still empties one marker and fails.

**Test.** `PostgresSetupTest.databaseFromBeforeTheUpgradeIsAcceptedOnceEveryMarkerIsEmpty` failed before the fix.
