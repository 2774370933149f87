# An expired request ran in an idle partition

**Found by** the namenode's tester, with `expired-resume-still-runs`.

**Symptom.** A delete that was resumed after four times the retention ran.

**Cause.** Only later mutations moved the horizon of the retry history.

**Fix.** The namenode also compares the request with its clock. It stores the refusal, so that an owner with a slower clock cannot run the request.

**Test.** `RetryScenarioTest.refusesAnExpiredRequestInAPartitionWithoutLaterMutations` failed before the fix. The script passes on a real cluster.
