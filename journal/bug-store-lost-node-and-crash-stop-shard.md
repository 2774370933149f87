# Open: one lost node and one restart stop a shard

**Found by** an earlier audit. It has no script. Nothing is lost, and `store vouch` ends the wait.

**Symptom.** B is unreachable, A restarts, and C runs. Two replicas are up, but A waits to hear from B.

**Cause.** A cannot tell whether its disk is an old copy. If it is, A and B may have committed entries that C lacks.

**Why no fix is complete.** Take any state in which B is unreachable. In one continuation C is cut off, B returns, A and B commit, B is cut off, and A restarts from a copy made in that state.
In the other, A only restarts. A and C see the same in both. So either A and C wait in the second, or A and B may not commit in the first, or a commit is lost.

**Design that was not built.** After B's long silence, the leader commits a configuration in which every quorum needs C, and the gate then accepts C alone.
That chooses the other wait: if C fails before B is back, A and B stop although neither has restarted, and an operator needs a new way to lift the rule. It would add three states to the change of voters, and remove no wait for simultaneous faults.

**A second look.** The argument holds, but it does not show that every restart must wait, so three narrower rules were examined on paper.
- *A clean stop that C confirms.* If that sufficed, B's confirmation would too. A then runs with B alone, returns as a copy of the earlier stop, and C confirms it.
- *A clean stop that names C as its only witness,* because B was down then. Every later start must hear C, which closes that gap. But a correct `store vouch` lets A run with B while C is down, and the copy passes afterwards.
  That is [the loss that a tester has shown](bug-store-old-disk-beside-failed-replica-rolls-back.md), with one faulty disk. Refusing that `vouch` leaves no way out if C is lost.
- *Evidence outside the disk,* such as the boot id or a file in memory. A restored virtual machine has the same.

Each exchanges a stall that an operator can end for a possible loss, so none was built. The same wait for [a full disk](bug-store-full-disk-blocks-restart-of-other-nodes.md) is fixed.

**Decision.** The wait stays. The proof needs only three premises: a returning disk may be an old copy, two of three replicas may commit, and a silent node may be running.
A fix must give up one. The first is the rule that an old disk catches up before it votes, and no timeout refutes the third.
Giving up the second, as the design above does, is safe, but helps only if the restart comes long after the loss. By then `store replace` has ended the exposure too, and has restored the third copy.

**Test.** `UnhealthyNodeTest.shardResumesWhenANodeRestartsAfterAnotherWasLost` is expected to fail.
