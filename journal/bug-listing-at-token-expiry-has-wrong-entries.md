# A listing during which the token expired had wrong entries

**Found by** the clients' tester, with `listing-at-token-expiry-has-wrong-entries`.

**Symptom.** A WebHDFS listing succeeded with an mtime of 0 for subdirectories, and with links to directories as files.

**Cause.** A refused token and a denied entry are both `PERMISSION_DENIED`. The requests that follow a page took the first for the second.
By the code, so did the checks that keep a rename from replacing a file with its own link, the read of a directory's setgid bit, `du`'s operands and `put -f`, if the token was replaced right afterwards.

**Fix.** `OperationFailedException` knows whether the token was refused. `Futures.recover` and those checks pass that error on.

**Cost.** None. The status stays, because programs rely on it.

**Test.** `ContentOutageIT.recoversFromDeniedEntryButNotFromRefusedToken` fails without the fix. `RefusedTokenIT` covers the checks that need a replaced token. A proxy refuses each request of a call in turn, and forwards the others. Each check was removed on trial:

| Check removed from | The test's result |
|---|---|
| `HdfsOperations.isSymlinkTo`; `MvCommand`; `SpateClient.statTargetOrLink` | A link replaced its target, in each case |
| `HdfsOperations.findAttributes` | `setPermission` cleared the setgid bit, and a new ancestor got mode 755 below one of 700 |
| `DuCommand` | A nested operand was counted twice, with exit status 0 |
| `PutCommand` | A writable file was replaced by one with another id |
| `Entries.ignoreStatus` | `put -f` changed mode 440 to 400 | The script passed 3 of 3 runs.
