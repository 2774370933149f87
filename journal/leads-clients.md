# Leads in the clients that have no file of their own

| Lead | Result |
|---|---|
| JDK-8385993 in users' JVMs | Not reproduced: ten JVMs of 25.0.3 without the flag each checked 200,000 small reads across holes, with heap and direct buffers. The flag is not manageable at run time, so a library cannot set it. docs/client.md names it. Six more JVMs, four of them with other compiler modes or C2's stress options, each checked 1.2 million reads whose paths changed after compilation: no failure. The buffer that was once null was a slice made by `OpenFile.read`, which now passes the caller's buffer instead. No test can show that this helps, and the optimization applies to any merge of allocations, in Netty and Protocol Buffers too, so the flag stays; see [the attempts](bug-jdk-miscompiles-client-read.md). |
| `OPEN` sends 200 before it reads, and urllib3 1.x accepts a short body | Real: from 453971e3, urllib3 1.26.12 streamed 1 MiB of a damaged file of 3 MiB with no error. It now raises one. The first 128 KiB are read before the headers, and a longer body is chunked, [but only for such clients](bug-webhdfs-download-is-silently-short-after-gateway-stop.md). |
| A full disk gives 500 | It does. The manual now lists that status. |
| `PIN_FILES` checks no permission and has no bound | Read, not run. A pin returns nothing and only delays collection, so it causes no loss or wrong answer. A user can still hold space and grow the collector's heap while renewing. |
| A user can publish a blob that does not exist | Not changed. It needs write permission, with which the bytes can be destroyed anyway, and the read error and fsck's report are true. |
| A writer loses its file by an idle renewal, a first hard link, or a pause over `namenode.outcome.retention` | Not reproduced on a real cluster, in one run with a retention of 4 s. A process with 12 open files was stopped for 15 s while they were renamed, linked, or linked and unlinked, and then idled for 15 s. All had both appends. |
| `du` needs much memory in huge directories | Read: with several operands it kept the id of every entry. It now keeps only those of operands and of files with several names. `duCountsNestedOperandOnce` covers both orders. `duKeepsOnlyTheIdsOfOperandsAndLinkedFiles` counts the kept ids, and fails without the change. |
| Operands with a trailing slash; an HTTP trailer | Both real: [one](bug-fs-ignores-trailing-slash.md), [the other](bug-gateway-rejects-http-trailer.md). |
| The collector survives only `IOException`, although it compacts users' files | `ContentMaintenance` catches any exception of one file. In two runs, 40 blobs of files with 30 extents were truncated, overwritten or removed, and the files were then deleted. The collector kept running, and its backlog reached 0 in the run whose `content.lease.timeout` let the exited client's pins expire. |
| A publication with an audit log can pass 64 KiB | The path that it sends is [limited](bug-audited-write-fails-after-deep-rename.md), whose script passed again, and an oversized request [is refused](bug-oversized-request-is-retried-until-deadline.md) by the client. |
| fsck once found a file with a size and no contents after `chaos run` | Read: that load sets sizes as attributes. |
| A deleted open file never frees overwritten bytes; each open file can hold 32 descriptors | True. They cost space until the close, or give an error. With a limit of 100 descriptors, 2 of 12 open files of 30 blobs each were read correctly and the others gave "Too many open files". After the closes, all 12 were correct. |
| A keyed upload that is retried after `content.lease.timeout` gets 404 | Real with a timeout of 8 s, for an interrupted `CREATE`, overwrite and `APPEND`. The message names the expiry, and no file had changed. Completed uploads still returned their first outcome. Under the defaults the key expires first, with 504. Not changed: a new registration would lack the commit number that keeps a delayed first attempt from being applied too. The manual states it. |
| `spate fs` at a token's expiry | Real, and [fixed](bug-fs-continues-after-token-expiry.md). |
