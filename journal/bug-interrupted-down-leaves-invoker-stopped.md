# An interrupted `cluster down` left the invoker paused

**Found by** the operator's tester. `cluster up` then called the cluster ready, although it could start no namenode.

**Cause.** `down` paused the invokers while it listed their namenodes, and killed all of them afterwards.

**Fix.** It kills the invokers first. A namenode is recorded before it runs, so the list is still complete.

**Cost.** None known.

**Test.** `LocalClusterTest`, which fails if the fix is reverted: the invoker is still there when its namenodes are listed.
