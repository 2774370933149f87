# A rename between two names of one file had no instant

**Found by** the tester who checked histories, in 2 of 8 histories.

**Symptom.** The rename changed nothing, but returned the link count from after its destination had been replaced.

**Cause.** It combined a step's earlier finding with the inode of its last run.

**Fix.** That run also reads the destination, and the rename is retried if that has changed.

**Test.** `ContentionScenarioTest.renameBetweenNamesOfOneFileReturnsTheCountOfItsOwnInstant` failed before the fix. It has no script.
