# A client never left a namenode without a lease

**Found by** the platform's tester.

**How it showed.** New clients were served, while an old one failed at its deadline.

**Cause.** Any routing reply counted as help, so the client never asked a coordinator.

**Fix.** A reply from a namenode without a lease counts as unanswered.

**Cost.** Every third query of such a client goes to a coordinator.

**Tests.** `SessionTest.leavesANamenodeThatIsCutOffFromTheCoordinators`, seen failing before. The script passed 3 of 3 runs.
