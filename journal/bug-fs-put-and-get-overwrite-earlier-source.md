# `put -f` and `get -f` replaced an earlier source

Found by the clients' tester. Two sources of one name left only the last, with exit status 0.

**Cause.** Only `mv` remembered its destinations.

**Fix.** `TransferCommand` does too.

**Test.** `FsCommandIT.transfersNeverReplaceEarlierSource` failed before the fix and passed after it. On the real system,
`fs-put-and-get-overwrite-earlier-source` passed 3 of 3 runs.
