# An upload that was cut off in its headers emptied the file

Found by the clients' tester. The connection ended before `Content-Length`.

**Cause.** The JDK's server takes the end of the stream for the end of the headers.

**Fix.** Requiring a length would break `curl -L -X PUT`. A second step without one is redirected once more, which only a live client
follows.

**Cost.** One more round trip for such a request.

**Test.** `GatewayIT.keepsOldFileWhenHeadersAreCutOff` failed before the fix and passed after it. On the real system,
`webhdfs-upload-cut-in-headers-empties-file` passed 3 of 3 runs.
