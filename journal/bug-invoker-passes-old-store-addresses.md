# Invokers gave new namenodes their old `store.addresses`

**Found by** a reading of the code. After all listed store nodes had been replaced and the file updated, no new namenode could find the store until its invoker was restarted.

**Cause.** An invoker copied its settings for the namenodes once, at its start.

**Fix.** It rereads `store.addresses` before each start. If the file is unusable, the previous value stays.

**Cost.** Two small reads for each start.

**Test.** The last step of `ClusterCommandIT.failedRestartsLeaveNoProcessAndKeepData`.
