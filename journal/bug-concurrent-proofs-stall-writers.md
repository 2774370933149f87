# Concurrent denied deletes stalled a tree's writers

**Found by** the namenode's developer, by a failing scenario.

**Symptom.** A rename took 115 ms against a bound of 100, once every request waited for a renewal.

**Cause.** A thousand proofs that one move had failed counted as a thousand failures, and restarted the check. The first denial also ended the check under the other deletes. Each restart voided the mover's announcement.

**Fix.** Concurrent proofs count once, and the last one ends the check. Over 20 seeds the longest rename fell from between 40 and 124 ms, 15 of them over the bound, to between 33 and 45 ms.

**Test.** `RecursiveDeleteScenarioTest.findsAnObstacleBelowADirectoryThatKeepsMoving`, unchanged, failed before the fix. It was shown only in the simulator.
