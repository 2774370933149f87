# A namenode that outlived a restore refused new clients

**Found by** the tester of the operator's tools, with `restore-surviving-namenode-refuses-new-clients`.

**Cause.** Reads did not refresh the namenode's restore id. A new client took the old id from its first reply, and its next mutation got `CLUSTER_RESTORED`.

**Fix.** The id is forgotten when a lease generation ends, which every restore causes.

**Test.** `RestoreFenceScenarioTest` failed before the fix, and passes with it. The script passed once. In another run its first `cluster up`, before any
restore, had only one of two namenodes after 122 s. The logs were lost, and five more starts succeeded.
