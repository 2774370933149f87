# A warning or a statement timeout stalled commits for ever

**Found by** the PostgreSQL tester, by reading. It has no script.

**Symptom and cause.** Any warning in a commit, such as that of an approaching wraparound, was taken for a cancelled wait for the standby. A commit that exceeded the database's `statement_timeout` was cancelled each time. Both were repeated for ever.
The session of a machine that was cut off in a commit could keep its row locks for the two hours of the default TCP keepalive.

**Fix.** Only the warning of `SyncRepWaitForLSN` fails a commit. Sessions have no statement timeout, and end after 30 s without a TCP response.

**Tests.** In `PostgresSetupTest`, `unrelatedWarningFailsNoCommit`, `statementTimeoutOfTheDatabaseCancelsNoCommit` and `serverEndsTheSessionOfASilentMachine` failed before the fix. The last checks only the session's setting; no link was cut.
`sessionsHaveTheOptionsOfTheUrl` fails if the URL's `options` are discarded, as they once were.
