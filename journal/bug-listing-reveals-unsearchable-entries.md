# A listing showed what a stat denied

**Found by** the tester of access control, with `listing-reveals-unsearchable-entries`.

**Symptom.** `fs ls -l` printed link targets in another user's directory with mode 0744.

**Cause.** A listing needed only read permission, and always had all attributes.

**Fix.** Without search permission it has names, ids and types, as readdir(3) does.

**Test.** `StoredFieldRulesTest.listingWithoutSearchPermissionHasOnlyIdsAndTypes` failed before the fix. The script passes on a real cluster.
