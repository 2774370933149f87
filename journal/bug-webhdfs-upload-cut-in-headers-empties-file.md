# A request that was cut off in its headers still ran

Found by the clients' tester: an upload whose connection ended before `Content-Length` emptied the file. A later tester of the clients cut a
`DELETE` before its `Idempotency-Key`, and the retry deleted a second file (`webhdfs-request-cut-before-key-runs-twice`).

**Cause.** The JDK's server takes the end of the stream for the end of the headers.

**Fix.** Its stream records whether it has hit the end, which after complete headers it cannot have. `ServerStreams` reads that by
reflection, and the request gets 400.

**Alternatives and mistakes.** Requiring a length would break `curl -L -X PUT`. The first fix redirected an upload without one once more,
which covered no other operation.

**Cost.** The gateway needs `--add-opens` for `sun.net.httpserver`, which the launcher passes.

**Test.** `GatewayIT.keepsOldFileWhenHeadersAreCutOff` and `runsNoRequestWhoseHeadersAreCutOff` both fail without the check. On the real system, the second script passed
3 of 3 runs, and `webhdfs-upload-cut-in-headers-empties-file` its one.
