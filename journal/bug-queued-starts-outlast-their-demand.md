# Queued starts kept a machine saturated after the demand had ended

**Found by** the lead, in a resize from 10 to 600 instances and back on a starved machine. 90 s after the limit had fallen to 10, 64 instances ran.

**How it showed.** On four cores, the limits went from 2 to 60, and after 4 s back to 2. 24 s later 49 starts were still queued, and each new instance was drained at once.

**Cause.** Nothing removed a start from an invoker's queue.

**Fix.** The assigner stops the queued starts beyond the desired count, the latest first, and an invoker removes a killed one from its queue. In the same run none was queued after 4 s, and two instances ran after 12 s.

**Cost.** None known. An invoker of an earlier release ignores the cancellation.

**Not changed.** A raised minimum still starts instances on a starved machine, one a second, because the operator asked for them.

**Tests.** `FleetTest.queuedStartsAreCancelledWhenTheLimitsFall` and `InvokerTest.stopCancelsAQueuedStart`, seen failing before. The run with 600 instances was not repeated.
