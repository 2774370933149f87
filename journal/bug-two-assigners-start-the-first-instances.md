# Two coordinators each started the first instances

**Found by** `HugeDirectoryIT`.

**How it showed.** A cluster that was fixed at two instances started four, beyond its allowance, and drained two.

**Cause.** A coordinator voted for the first eligible peer, and changed its vote when one with a lower index became eligible. The first had already counted the vote, so both were the assigner for 200 ms.

**Fix.** A coordinator keeps its vote while that candidate votes for itself and answers.

**Test.** `AssignerElectionTest`, which failed at seed 13 of 300 before.
