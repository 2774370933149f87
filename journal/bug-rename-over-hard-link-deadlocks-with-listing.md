# A rename with two steps deadlocked with listings

**Found by** the namenode's tester, with `rename-over-hard-link-deadlocks-with-listing`.

**Symptom.** With 32 pollers the rename had no outcome at the deadline.

**Cause.** Its second step let a listing go first that waited for its first step.

**Fix.** A step lets listings go first only if every entry in doubt belongs to an older transaction. Each wait then leads to an older one, so there is no cycle.

**Alternatives and mistakes.** If second steps never waited, a stream of them would starve the listings.

**Test.** `ContentionScenarioTest.renameOverAHardLinkDoesNotDeadlockWithListings` failed before the fix. The script passes on a real cluster.
