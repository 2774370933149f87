# Invokers gave new namenodes their old `store.addresses`

**Found by** a reading of the code. After all listed store nodes had been replaced and the file updated, no new namenode could find the store until its invoker was restarted.

**Cause.** An invoker copied its settings for the namenodes once, at its start.

**Fix.** It rereads `store.addresses` before each start. If the file is unusable, the previous value stays.

**A gap in that fix**, found by its tester with `spare-keeps-replaced-store-addresses`: a suspended spare resumed with the old addresses, took all partitions and served none. The invoker now also rereads before a resumption, and a change ends all suspended spares, also across its own restart.

**Cost.** A small read for each start and resumption. The first instance after a change starts cold.

**Tests.** `InvokerTest.spareWithOldStoreAddressesIsNotResumed` fails with the reread removed. The last step of `ClusterCommandIT.failedRestartsLeaveNoProcessAndKeepData` covers the command. The script passed once; another run, on starved cores, timed out in its set-up.
