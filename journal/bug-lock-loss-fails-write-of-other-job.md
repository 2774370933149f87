# The discovery of a lost lock failed a write of another job

**Found by** the mount's fixer, who repeated the tests of a frozen mount under load.

**How it showed.** In 1 of 24 runs, a job that held no lock got `EIO` from a write, in the millisecond in which the mount learned that another job of its user had lost one.

**Cause.** A session covers all of its user's threads until its loss is known, and then only those of the lock. The mount asked first whether it covered the writer, and then whether it was lost.

**Fix.** It asks in the other order. A write that still names the lost session is treated like any that preceded the discovery.

**Test.** `test_frozen_mount_selects_writes_under_lost_lock`, in which it showed. No test forces the order.
