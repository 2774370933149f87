# Leads in the clients that have no file of their own

| Lead | Result |
|---|---|
| JDK-8385993 in users' JVMs | Not reproduced: ten JVMs of 25.0.3 without the flag each checked 200,000 small reads across holes, with heap and direct buffers. The flag is not manageable at run time, so a library cannot set it. docs/client.md names it. |
| `OPEN` sends 200 before it reads, and urllib3 1.x accepts a short body | Changed, but not shown with that library. The first 128 KiB are read before the headers, and a longer body is chunked, which costs it its `Content-Length`. `GatewayIT.sendsLongDownloadInChunks` checks only the framing. |
| A full disk gives 500 | It does. The manual now lists that status. |
| `PIN_FILES` checks no permission and has no bound | Read, not run. A pin returns nothing and only delays collection, so it causes no loss or wrong answer. A user can still hold space and grow the collector's heap while renewing. |
| A user can publish a blob that does not exist | Not changed. It needs write permission, with which the bytes can be destroyed anyway, and the read error and fsck's report are true. |
