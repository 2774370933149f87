# A private mount kept the groups of a replaced token

**Found by** the tester of the clients.

**How it showed.** A user's token was replaced by one with another group, and the old one was revoked. The mount still opened a file of the removed group, and refused one of the added group.

**Cause.** The mount read the token's claims once, and checks each `open` with them. The namenode did not object, because the handle from an earlier lookup carries the right to read.

**Fix.** Each check uses the claims of the current token, if that has the same user. A shared mount whose token loses `--superuser` maps root to `nobody`; before, it sent requests that the namenode refuses.

**Failed attempt.** The mount first also followed the token's user, and mapped the process's ids to the new names. Until the old token ends, open connections still create files with the old ones, so these appeared as 65534 and `cp -p` gave `EPERM` (the tester of the mount's fixes, `replaced-token-splits-mount-identity`). That part was undone.

**Rejected.** Following a token that gains `--superuser`. Open connections keep the old token until it is revoked or expires, and would refuse all of root's requests, with those of the mount's own child processes.

**Test.** `test_private_mount_follows_groups_of_replaced_token` failed before the fix. `IdentitiesTest.squashesRootOnceTokenNoLongerCoversIt` covers a shared mount, and fails if only the first token decides. `privateMountKeepsItsUserAndItsIds` fails with the code of the failed attempt.
