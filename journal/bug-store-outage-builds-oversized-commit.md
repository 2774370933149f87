# A store outage built a commit that halted the namenode

**Found by** the namenode's tester, with `store-outage-builds-oversized-commit`.

**Symptom.** A namenode exited when the store returned from an outage during 5,000 renames.

**Cause.** Only a reply that waited for the store ended a batch. Each retried prepare added an intent and its removal to the one open batch.

**Fix.** Storing an intent and removing any pending record end a full batch. A partition refuses writes retryably while 16 batches wait.

**Test.** `CommitSizeScenarioTest.retriedStepsOfAStoreOutageFillSeveralCommits` failed before the fix. The script passes on a real cluster.
