# An assigner that was cut off from every invoker stayed elected

**Found by** the platform's tester, in the code. In the simulator, a lost instance was then never replaced.

**Cause.** The election considered only peers and instances.

**Fix.** A coordinator that reaches no invoker stops being eligible after 5 s in which an eligible peer has reached one. If none does, the assigner stays, because it still reassigns partitions.

**Cost.** None known. An assigner that reaches only some invokers stays.

**Test.** `FleetTest.assignerThatReachesNoInvokerYieldsOnlyToACoordinatorThatDoes`, which fails with the fix reverted. On a real cluster, a coordinator whose `invoker.addresses` named closed ports yielded after 5.9 s.
