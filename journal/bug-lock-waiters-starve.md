# Lock waiters could starve

**Found by** a reading of this journal.

**How it showed.** In the simulator, a holder that unlocked and locked again got the lock ahead of a waiter. On two mounts, a waiter needed 23 s against turns of 1 s.

**Cause.** Waiters only polled.

**Fix.** After a second, the longest waiter stores a reservation, which it renews. It excludes others only while the lock is free. Refusing further readers would deadlock a reader that waits for another, which Linux allows.

**Cost.** Three commits a second for each file with such a waiter.

**Test.** `LockScenarioTest.keepsFreeLockForLongestWaiter` failed before the fix. The history checker does not model reservations, and random simulations make none.

**Runs.** That test, and the case in `mount_lock_scope.py`.
