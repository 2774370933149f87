# `store replace` accepted swapped operands

**Found by** the tester of the store's fixes, with `store-replace-accepts-swapped-operands`. No release had it.

**Symptom.** `store replace NEW OLD` exited with 0 and moved nothing.

**Cause.** The [fix for a repeated command](bug-store-repeated-replace-fails.md) accepted any node that had polled a peer, which a new node does at its start.

**Fix.** Each node records the addresses at which it has seen a voter, and only those are accepted.

**Test.** `OldDiskTest.completedReplacementAndRemovalCanBeRepeated` fails without the fix.
