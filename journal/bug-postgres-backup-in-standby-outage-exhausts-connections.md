# Failed cuts leaked PostgreSQL connections

**Found by** the PostgreSQL tester, with `postgres-backup-in-standby-outage-exhausts-connections`. A backup during a standby outage took all 97
connections. The lead that a cut dies with a change of leader was real too.

**Cause.** A hold that timed out closed neither of its connections, and each retry renewed the leaked ones. Renewals went to the leader, but the pin
stayed on its node.

**Fix.** A failed hold closes both, and a hold that was queued for over a second is dropped. Renewals are in the `cuts` table, by which each node
keeps or ends its pins. Rows from before the server's start are void, because snapshot names repeat.

**Test.** `PostgresFailoverTest.standbyOutageIsReportedAndLeaksNoConnectionOfACut`, with `PostgresSetupTest.cutOutlivesAChangeOfLeader`, failed before
the fix, and passes with it.
