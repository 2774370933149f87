# An invoker's outage shrank a starved fleet

**Found by** the tester of the fleet's fixes, and its developer by reading.

**How it showed.** With its invoker down, a starved fleet went from 4 instances to 1, and none could start.

**Cause.** The fix for lost invokers stopped counting their cores, so the limit for a starved fleet was 0. No release had this.

**Fix.** Their cores count again, because their instances may still serve.

**Cost.** A lost machine's cores count until the assigner restarts.

**Tests.** `InvokerTest.lostOrHungInvokerHasNoCapacityAndNoQueuedStart` fails with the fix reverted. The script passed 1 of 1 runs.
