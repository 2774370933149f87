# One bad or lost invoker stopped all starts

**Found by** the platform's tester. Also `lost-invoker-queued-starts-count-for-ever` and `full-invokers-never-replace-after-machine-loss`.

**How it showed.** The fleet stayed below its minimum, or was never replaced, although a healthy invoker ran.

**Cause.** An invoker that fails each start stays the emptiest, and was chosen again. A lost one's queued starts and capacity still counted.

**Fix.** A start that ends without a first renewal puts its invoker last for a minute, and in the status. An unavailable invoker has no queue or capacity. Its cores still count, or a fleet that outlives its invokers would be scaled in. One whose process thread hangs stops its heartbeats.

**Cost.** A broken invoker delays the starts that try it by about 3 s, once a minute.

**Tests.** Seen failing before: `FleetTest.hostThatFailsAStartIsReportedAndAvoided` and both cases of `InvokerTest.lostOrHungInvokerHasNoCapacityAndNoQueuedStart`. Each script passed 3 of 3 runs.
