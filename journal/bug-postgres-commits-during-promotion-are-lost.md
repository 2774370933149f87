# Commits during a promotion were lost

**Found by** the tester of these fixes, with `postgres-commits-during-promotion-are-lost`. With a slow `restore_command`, the old primary acknowledged
43 and 61 directories that the promoted standby lacked.

**Cause.** A promotion ends the receiver first and the recovery last, and the first fix trusted a host that called itself a standby.

**Fix.** A commit also waits until each answering standby that has streamed this timeline has received it.

**Cost.** Unless the failover is fenced, `ANY 1` is as slow as the slowest running standby.

**Test.** `PostgresFailoverTest.standbyThatStopsReceivingStopsCommits` failed before the fix, and passes with it.
