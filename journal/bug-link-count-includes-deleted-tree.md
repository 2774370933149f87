# Link counts included the names of a deleted tree (partly fixed)

**Found by** a reading of the code, and shown by the tester who checked histories, with `link-count-includes-deleted-tree`.

**Symptom.** A file had 201 links after the delete of the tree with 200 of them had returned.

**Cause.** A recursive delete is one commit, and the links are reclaimed later.

**Fix.** Directories above a link have a flag. Their reclamation records outlive those that they cause, and the delete's reply, also a stored one, waits for them for up to 10 s. Other trees wait for nothing.

That first fix left four holes, of which the simulator showed the first three as a count of 19 instead of 1:

| Hole | Fix |
|---|---|
| A directory of an earlier version has no flag | New directories store the flag as false, so an absent one means "may have links". No row is migrated |
| A new owner answered a retry before it had read the delete's record | It refuses the retry until it has read all records |
| The links waited behind all other reclamations, so a backlog used up the 10 s | Flagged directories have their own queue, window and rate |
| An owner that began a handoff between the commit and the reply dropped the record, and replied at once | A partition that has stopped serving asks for a retry. `handoffBetweenTheCommitAndTheReplyDoesNotEndTheWait` fails without that |

**What stays open.** A count is too high between the commit and the reply, and after the reply if the flagged directories take over 10 s. An expected failure shows the second case.
An inode does not know its names, and a directory does not know its parent. So an exact count needs one of these, none of which was built:

| Design | Why not |
|---|---|
| The delete changes all inodes in its transaction | It needs a write for each linked file, and a subtree that stays unchanged meanwhile. At the 2,600 to 3,600 links a second that [reclamation achieved](hard-links.md), 5 million outlast the client's deadline tenfold |
| Every read of a count waits for all flagged deletes before it | A stat cannot tell whether a deleted tree concerns it. One large delete would fail every stat, listing and open of every linked file for minutes |
| Inodes list their names' directories, and a stat walks up from each | Stored inodes have no such list, and a stat of a file with 10,000 names would read 10,000 paths |
| The reply waits without a limit | The delete of a huge tree would outlast the client's deadline, and a stat during it would still be wrong |

**Cost.** The first link below a directory takes a commit in each partition of its unflagged ancestors. `cromwell` at 2,000 operations a second on 3 instances, alternately without and with the fix, at a load average over 100: 1,437, 1,607 and 1,363 µs of server CPU per operation against 1,698, 1,742 and 1,559; write p99 38, 51 and 27 ms against 79, 176 and 69.

The recursive delete of a tree of an earlier version now waits for its reclamation, for up to 10 s, even if it has no link. A directory's row is 3 bytes longer, and an instance can reclaim at twice the rate. These were not measured.

**Test.** `LinkCountScenarioTest` failed before the fix. The script passes on a real cluster.
