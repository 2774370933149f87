# Read replicas delayed writers

**Found by** the core's tester, as two leads.

**Symptom.** Replicas read the fragments of split directories. A rename between two directories that replicas listed invalidated them 10 times.

**Cause.** A replica gives up after three suspensions, whatever ranges it has locked. A writer invalidated a directory's pages in each run, although pages shared after its lock omit its name.

**Fix.** A replica forwards the listing of a split directory at once. A writer invalidates a directory's pages once per lock.

**Test.** `ReadReplicaScenarioTest` failed before the fix. It was shown only in the simulator.
