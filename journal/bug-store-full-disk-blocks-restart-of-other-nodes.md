# A full disk blocked the restart of other nodes

**Found by** the second tester of the store's fixes, with `store-full-disk-blocks-restart-of-other-nodes`. The voided clean stop was a lead of the store's first tester.

**Symptom.** B had no free byte, and A restarted. Their shards waited, although A and C were intact. Also, after a start with under 32 MiB free, a node needed `store vouch` where its clean stop would have sufficed.

**Cause.** A must hear B's term and log, and B must first record A's start. A failed replica reported nothing, and the record needed a new file. A start that opened no replica was recorded too, and no marker listed it as idle.

**Fix.**
- The node of a closed replica reads its vote, snapshot position and log without writing, and reports them. A takes the lower of the floors with and without that, because B may have an uncommitted entry that nobody else has.
- If `identity` cannot be written, B keeps the start in memory and renames an empty file. If it restarts before it has saved the record, it discards all recorded starts, so that they prove no old copy.
- A start is announced only once it opens a replica.

**Rejected on paper.** A reserve file that the node deletes: whatever has filled the disk takes that space too.

**Cost.** A failed replica's log is read once more. A file system that refuses even a rename, such as a read-only one, still counts as a lost node.

**Tests.** `StoreFaultTest.killedNodeRecoversBesideANodeThatCannotWrite` and `OldDiskTest.cleanStopStaysProvenThroughAStartThatOpensNoReplica` failed before the fix.
`oldCopyHearsOfTheCommitsOfAFailedReplica` guards the floor. `oldCopyIsNotProvenByAPeerThatCouldNotSaveALaterStart` fails if the recorded starts are not discarded.
