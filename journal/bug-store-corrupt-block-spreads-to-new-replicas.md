# A snapshot download copied a corrupt block

**Found by** the store's tester, with `store-corrupt-block-spreads-to-new-replicas`.

**Symptom.** One bit flipped in a cold table file of the leader. After `store replace` of the two intact nodes, all three replicas failed at the same offset.

**Cause.** A download copied bytes without verifying them.

**Fix.** The receiver verifies each table file by its block checksums, and every other file by the manifest's. A checksum computed at the download would accept old damage.
After a mismatch it asks the source to verify its own file. The source fails only if that is corrupt, so one bad receiver cannot fail each leader in turn. A source whose current snapshot lacks a file now fails too, instead of refusing for ever.
The source [no longer fails](bug-rebuild-stops-or-stalls-its-shard.md), and hands over instead.

**Cost.** A download reads each file once more.

**Test.** `DiskDamageTest.corruptTableFileIsNotCopiedToANewReplica` fails without the fix.
