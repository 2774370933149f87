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
An inode does not know its names, and a directory does not know its parent. So an exact count needs one of these:

| Design | Why not |
|---|---|
| The delete changes all inodes in its transaction | It needs a write for each linked file, and a subtree that stays unchanged meanwhile. At the 2,600 to 3,600 links a second that [reclamation achieved](hard-links.md), 5 million outlast the client's deadline tenfold |
| Every read of a count waits for all flagged deletes before it | Built for stat, and removed; see below |
| Inodes list their names' directories, and a stat walks up from each | Stored inodes have no such list, and a stat of a file with 10,000 names would read 10,000 paths |
| The reply waits without a limit | The delete of a huge tree would outlast the client's deadline, and a stat during it would still be wrong |

**The attempt.** The commit "Try a read barrier for exact link counts" has the only design that needs no new stored data and keeps the delete fast. A stat reads the inode, waits until each partition has had no
flagged record, and answers if the inode is unchanged. On a local cluster with 4 cores of a machine at a load average of about 50, one run each, with 100,000 directories that each had a link to one file:

| | Without | With |
|---|---|---|
| The delete | 10.1 s | 10.1 s |
| A stat of the file, 0.2 s after the delete's start | 100,001 in 42 ms | **1**, in 40 s |
| A stat of an unrelated file with two names, at that time | 70 ms | **40 s** |
| That stat with no delete | 1.8 to 2.1 ms | 44 to 50 ms |
| Until the count was 1 | 26 s | 41 s |

It is exact, and not safe. At that rate 300,000 links outlast `client.deadline`, so any user could fail every stat of every linked file, for half an hour with 5 million.
A marker in the root would remove the idle cost, and not the stall. Nor would a perfect test for "unrelated" be enough: after the delete of a `cp -al` snapshot, all files of the live tree are affected.

**Why no small fix exists.** Take two namespaces that differ in one link to a file: it is somewhere in the deleted tree, or somewhere in another one. The inode and the tree's top entry are the same in both, and the right counts differ.
So between the start of the delete and the reply to a later stat, something must read that link, and no stored row says where it is. In the worst case that is a read of the whole tree, for which the delete or the stat waits.
For a large enough tree one of them misses its deadline. Only an index from inodes to their names, and from directories to their parents, avoids that. It is a new storage format, with a migration that reads the whole namespace, and was not built.

**Cost.** The first link below a directory takes a commit in each partition of its unflagged ancestors. `cromwell` at 2,000 operations a second on 3 instances, alternately without and with the fix, at a load average over 100: 1,437, 1,607 and 1,363 µs of server CPU per operation against 1,698, 1,742 and 1,559; write p99 38, 51 and 27 ms against 79, 176 and 69.

The recursive delete of a tree of an earlier version now waits for its reclamation, for up to 10 s, even if it has no link. A directory's row is 3 bytes longer, and an instance can reclaim at twice the rate. These were not measured.

**Test.** `LinkCountScenarioTest` failed before the fix. The script passes on a real cluster.
