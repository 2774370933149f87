# The autoscaler outgrew its cores

**Found by** the stress tester.

**How it showed.** With a low target rate on 2 cores, the fleet grew to 37 or 49 instances, and over half of the operations never finished.

**Cause.** Only starvation limited growth by rate, and its threshold was a fifth of the lease: 400 ms with the 2 s that such fleets use.

**Fix.** A fleet with a queueing delay over its target does not grow past the core count. At ten times the target it shrinks to that count. Past the cores, one instance per three cores starts at a time. Starvation begins at 50 ms whatever the lease.

**Failed attempts.** With only the first and the last rule, the script passed 1 of 4 runs on a busy machine, with up to 849 operations unfinished. The fleet went from 3 to 9 within half a second, before any delay showed, and took 53 s to shrink.

**Cost.** Fleets with more instances than cores grow only while they have no queue.

**Tests.** `AutoscalerTest.rateDoesNotGrowAFleetThatAlreadyWaitsForItsCores`, `growthPastTheCoresWaitsForTheStartingInstances` and `fleetWithALongDelayShrinksToTheCoreCount`, seen failing before. `FleetControllerTest.longLeaseDoesNotHideStarvation` fails without the threshold of 50 ms. The script then passed 4 of 4 runs.
