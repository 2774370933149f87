# A failed `cluster up` left roles running

**Found by** the operator's tester.

**How it showed.** After `--store-only`, an `up` that failed left coordinators and the invoker running.

**Cause.** It cleaned up only if nothing had been running.

**Fix.** It ends the processes that were not running before; store nodes by SIGTERM, which keeps their proof of a clean stop.

**Cost.** None known.

**Tests.** `ClusterCommandIT.failedRestartsLeaveNoProcessAndKeepData`, seen failing before. The script passed 3 of 3 runs.
