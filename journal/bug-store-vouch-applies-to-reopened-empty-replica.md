# Vouching applied to a replica that was emptied later

**Found by** the tester of the store's fixes, with `store-vouch-applies-to-reopened-empty-replica`. No release had it.

**Symptom.** The directory of a failed replica was deleted while its node ran, after an earlier `store vouch`. The empty replica voted, and acknowledged entries read as not found.

**Cause.** The fix that lets vouching survive a reopening checked for an empty replica only when the command arrived.

**Fix.** Vouching ends when a replica reopens empty or with a shorter log than it was closed with, and as soon as its shard is healthy.

**Test.** `OldDiskTest.vouchingEndsWhenAReplicaIsDeleted` fails without the fix.
