# An import wrote into a replaced destination

**Found by** the tester of the operator's tools, with `import-copy-writes-into-replaced-destination`. The parent's owner renamed the destination and
put a directory of their own there; 20 of their files received another user's bytes.

**Cause.** The copy, the links, the stat after `ALREADY_EXISTS` and the walk of `--abandon` named their entries by path alone.

**Fix.** Each request has the expected id of its entry or parent. The search for an earlier hard link walks down from the top's id.

**Test.** `ImportFenceIT.copyWritesNothingIntoAReplacedDestination` failed before the fix, and passes with it.
