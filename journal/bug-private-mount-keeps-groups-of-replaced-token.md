# A private mount kept the groups of a replaced token

**Found by** the tester of the clients.

**How it showed.** A user's token was replaced by one with another group, and the old one was revoked. The mount still opened a file of the removed group, and refused one of the added group.

**Cause.** The mount read the token's claims once, and checks each `open` with them. The namenode did not object, because the handle from an earlier lookup carries the right to read.

**Fix.** Each request uses the claims of the current token, for the owners that `stat` shows too. A shared mount whose token loses `--superuser` maps root to `nobody`; before, it sent requests that the namenode refuses.

**Rejected.** Following a token that gains `--superuser`. Open connections keep the old token until it is revoked or expires, and would refuse all of root's requests, with those of the mount's own child processes.

**Test.** `test_private_mount_follows_groups_of_replaced_token` failed before the fix. `IdentitiesTest.squashesRootOnceTokenNoLongerCoversIt` covers a shared mount.
