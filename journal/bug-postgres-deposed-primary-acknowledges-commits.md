# Any writable PostgreSQL host was trusted

**Found by** the PostgreSQL tester, with `postgres-deposed-primary-acknowledges-commits`. A deposed primary with a second standby acknowledged
commits. `postgres-backup-reads-deposed-primary` and `postgres-returned-primary-blocks-writes` have the same cause, and
`postgres-silent-first-host-blocks-start` and `postgres-pgpass-ignored-with-standby-hosts` the same fix.

**Cause.** One data source covered all hosts, and the driver took the first writable one. Its login timeout and its password lookup covered all hosts
at once.

**Fix.** Each `PostgresHost` has its own data source and a probe connection. `PrimarySelector` takes the latest timeline, which `TimelineFile` stores.
After each commit and cut, all hosts are asked again. A silent host cannot be told from a promoted one, so it stops commits, unless a standby at its
address has flushed them, or it was last seen as a primary. A background probe reports a missing standby in `store status`.

**Cost and limits.** One more round trip for each batch; not measured. A dead standby machine stops commits until it is unlisted;
`store.postgres.failover.fenced` lifts that for those whose failover stops the old primary. A promoted standby that is unlisted, or whose connections
are refused, needed [another fix](bug-postgres-unseen-promotion-loses-commits.md). The first version forgot the exemption of the former primary, and
would have stopped after every loss of a primary's machine. It also made a second caller wait for two timeouts of a silent host, which only the script
showed; `PostgresHostTest` has that now. Its first fix completed a queued future without clearing it, so that a silent host was never asked again;
`PostgresFailoverTest` failed on that.

**Test.** `PostgresFailoverTest` (apart from `silentFormerPrimaryStopsNoCommit`, which guards the exemption), with `PostgresSetupTest`, failed before
the fix, and passes with it.
