# After a salvage, a stale entry destroyed the data of a moved file

**Found by** a tester, with `collector-after-salvage-deletes-surviving-file`.

**Symptom.** An upload was completed and moved to a shard that lost nothing. Its first shard was salvaged from a replica that still had the upload in progress.
When that writer expired, the collector deleted the moved file's blob. In `salvage-remove-stale-names`, written with the fix, `rm -r` of the old directory destroyed moved files, a moved directory's children and hard-linked files.

**Cause.** Each shard goes back to its own point, so a salvage can keep one part of a transaction. Namenodes assume that an id has one entry, and that a link count is exact.

**Fix.** Before it clears its markers, the command scans one cut, with decided intents applied, and writes no garbage or reclamation record:

- It visits the copies of an id from the least preferred, and removes each one without which the id is as reachable as before. That creates no orphan or cycle, and neither does an interruption.
  It prefers a copy with all its pages and its filter, then a split one, the higher content version, a shard that was not salvaged, and the higher ctime.
- It removes the entry of a directory that has a reclamation record, and a link without an inode, and sets each link count to the number of links.

The command moved to the `admin` module, which knows the rows' format.

**Rejected on paper.**

- Clearing reserved keys or maintenance markers, as a restore does, stops only the collector, and not `rm`.
- Always keeping the newest copy loses a file that was moved into a directory whose creation was lost. With two directories it can create a cycle.
- Writing the newest attributes to an older, reachable name would expose bytes that were written under stricter ancestors.
- The ctime alone is not monotonic if an import stored a future one.

**Not repaired.** Copies that are all orphans stay, and so does the plan of a bulk import whose publication was lost. A rename that lost only its destination loses the entry.
A store that an earlier version has salvaged has no marker, and is not scanned.

**Cost.** A salvage scans all entries once. If it finds something it scans them again, and needs space in `TMPDIR` for an index of all directories.

**Test.** `SalvageTest` fails without the repair's writes. `NamespaceRepairTest` has a case for each rule. Both scripts fail before the fix and pass with it.
