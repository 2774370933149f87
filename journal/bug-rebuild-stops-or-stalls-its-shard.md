# A rebuild stopped its shard, or never resumed

Found by reading the rebuild's code, and repeated on four store processes with one shard, of which one node was killed.

## A damaged block on the leader

**Symptom.** Eight bytes of a cold table file on the leader were overwritten. The shard kept its leader until a standby node started. Three seconds into the rebuild it had none.

**Cause.** A source whose snapshot file was corrupt [failed its replica](bug-store-corrupt-block-spreads-to-new-replicas.md), so that the next leader would send another copy.
That needs two other replicas. A rebuild has only one, and a reopened replica waits for the lost node. So an automatic action turned latent damage into an outage that needed `store vouch`.

| Option | Verdict |
|---|---|
| Fail once the shard is healthy again | Two damaged replicas would fail together |
| The receiver tries the other voters | It would have to keep its source across snapshots, and each source would need the rate limit |
| **Report the file to the scan, and hand over** | Chosen. Status and repair already follow from a finding, and the copy still comes from a leader |

The leadership does not return while a member may need a copy, because a change of source discards the downloaded files.
If both remaining replicas are damaged, the copy is repeated without end, and they keep serving their intact blocks.

**Test.** `DiskDamageTest.rebuildCopiesFromTheFollowerOfADamagedLeader`.

## A restart of the target

**Symptom.** The target had 294 MiB for a shard of 70 MiB, and was restarted after 50 MiB. The copy never resumed.

**Cause.** Only the leader's invitation, which lasts 5 s, exempted a begun copy from the check for room. Afterwards the partial copy counted as used space, and it is deleted only once the shard is healthy.

**Fix.** A replica reports the size of its interrupted download, and what a node has of the shard counts as room. Exempting every node that has such a replica could fill a disk that was used otherwise meanwhile.

**Test.** `RebuildPlannerTest.interruptedCopyDoesNotCountAgainstTheRoomOfItsTarget`.

## The status of a copy to an unlisted node

A poll followed only voters. During a copy to a node outside `store.addresses`, the status therefore said that no node qualified. Polls now follow joining members too.

**Test.** `RebuildTest.statusShowsTheCopyToAnUnlistedNode`.
