# Running processes were forgotten

**Found by** the operator's tester (also `interrupted-cluster-up-orphans-role`), and the platform's tester (`invoker-forgets-spares-after-clock-step`, `killed-invoker-orphan-blocks-all-replacements`).

**How it showed.** After a JDK update `cluster down` exited 0 and stopped nothing. After a clock step an invoker dropped its namenodes' records. A parent that was killed during a start left an unrecorded child. Such a namenode could not be ended, and blocked every replacement.

**Cause.** A record was matched by the executable's path and a wall-clock start time, and was written after the start. Only an invoker could end an instance.

**Fix.** A record has the boot id and start ticks; old ones are matched by their arguments. A child waits on its standard input until it is recorded, and exits at the end of that input. The assigner's grant tells a stopping instance to exit.

**Cost.** A shell per start. Older releases cannot read the new records.

**Tests.** Seen failing before: `InvokerTest.instanceWhoseExecutableWasReplacedIsAdopted` and `FleetTest.instanceThatNoInvokerCanStopExitsAfterItsReplacement`. `ProcessRecordTest` fails with the wait removed. Each script passed 3 of 3 runs.
