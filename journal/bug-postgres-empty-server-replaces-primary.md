# An empty server displaced the real one

**Found by** the store's fixer, in a review of [the rule for major upgrades](bug-postgres-server-from-before-upgrade-becomes-primary.md). It has no script.

**Symptom.** The primary was down, and a newly initialized server answered at a listed address, as when a container starts without its volume. `store status` showed leaders. When the real server was back, nodes refused it: "another initdb has replaced it".
This needs `standby.required=false` or a fenced failover.

**Cause.** The background probe recorded the new system identifier without reading any table of the store.

**Fix.** The probe first reads the shard's `format` table.

**Test.** `PostgresFailoverTest.emptyServerDoesNotReplaceThePrimary` failed before the fix.
