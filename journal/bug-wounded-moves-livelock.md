# Directory moves in one partition wounded each other without end

**Found by** a run of 10,000 simulator seeds at 18799de2, which never ended. Seed 7769 had filled 16 GB with timers.

**How it showed.** After a takeover, one namenode reran the same directory moves for 48 minutes without leaving its task.

**Cause.** A wounded transaction waits for a random delay, so that the winner can proceed. But one that was already in the ready queue ran anyway, ahead of the winner, and took its lock again. Three moves of each other's ancestors, woken by one read, kept each other in the queue.

**Fix.** The executor skips a transaction until the delay after its wound has ended. The simulator now fails a seed whose process sets a million timers in one iteration, instead of hanging.

**Failed attempts.** The first guess was a move that waits for its own lock; refusing that changed nothing. Three scripted scenarios of random concurrent moves, one of them after takeovers, did not reproduce the order, and were dropped.

**Test.** `spate simulate --seed 7769` at 18799de2 with the new check fails, and passes with the fix. `RenameScenarioTest.woundedMovesThatAreReadyLetTheOldestProceed` fails in the same way without the fix. It needs three moves whose reads return in one iteration:
the oldest needs the second's source, the second the third's, and the third the second's. It was not shown on a real cluster.

**Review.** A second developer read the fix for lost wake-ups, and found none. A skipped transaction holds no lock, so it cannot be wounded again, and its timer is still set.
Whatever cancels that timer either finishes the transaction or queues it. `deferRun` passes on the turns that it had in writers' queues.
