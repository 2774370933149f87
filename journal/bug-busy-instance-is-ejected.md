# Open: a busy instance is ejected with no fault

**Found by** `HugeDirectoryIT`, which failed in four of four full runs after the lease fix, in one of them because two coordinators had each started instances.

**Symptom.** On a quiet machine, one of two instances was ejected for a queueing delay of 271 ms, and replaced. The listing was right.

**Cause.** Unknown. The wait for a renewal before each request is a suspect. A lease of 2 s did not prevent it.

**Test.** The comparison of pids is now `keepsItsNamenodesDuringTheListing`, which is expected to fail. The listing's test finds an exhausted heap in the namenodes' logs.
