# Long cuts on PostgreSQL

A cut is an open repeatable-read transaction. A review of PostgreSQL's manual found three assumptions about it that did not hold.

**`transaction_timeout`** (version 17) ends such a session, whatever it does. Earlier versions refuse the name among a connection's options,
so each connection sets it to 0 after reading the server's version. `PostgresSetupTest.transactionTimeoutOfTheDatabaseEndsNoSession` failed on 18.6 without that. It is skipped before 17.

**State 55000** is the error for a snapshot whose file still exists after its exporter has ended. The read was retried as a transient failure, and now reports an expired cut.
`PostgresStoreTest.cutExpiresIfItsSnapshotOutlivesTheExportingSession` keeps such a file, and failed before.

**Vacuum** removes no row version that is newer than the cut, and every commit rewrites its partition's row. One lookup of that row, on 15 with the table's schema, by `EXPLAIN (ANALYZE, BUFFERS)` on a busy machine:

| Commits of the partition | Pages read | Time | Table |
|---|---:|---:|---:|
| 20,000, without a cut | 3 | 0.01 ms | 2.3 MiB |
| 1,000 since the cut | 16 | 0.08 ms | 2.4 MiB |
| 10,000 | 136 | 0.26 ms | 3.3 MiB |
| 30,000 | 403 | 0.99 ms | 5.4 MiB |
| 30,000, and the cut has closed | 3 | 0.01 ms | 5.4 MiB |

So a commit or store read of one partition costs about 1 ms more per lookup for each 30,000 batches that have written it since the cut, and the cost ends with the cut, before any vacuum.
No hour-long backup under load was run. The cost was left, and is in the manual. A backup already closes its cut before it copies blobs, and `cutDelaysVacuumOnlyWhileItIsOpen` checks that no snapshot remains.

| Option, not built | Why not |
|---|---|
| Index the row by `commit_count`, and read the newest version first | No update would be heap-only any more, so every commit would pay for a rare backup |
| Copy the rows to a table, and close the cut | The copy needs the same snapshot, and twice the disk |
| End a cut after a fixed time | A large namespace could never be backed up |
