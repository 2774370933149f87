# Hard links

**Problem.** Cromwell collects the results of a glob by hard-linking them. It ignores the error, so on 0.1.0 it reported success with empty outputs. conda, `cp -a` and `rsync -H` use links too.
An entry's attributes are in its parent's partition, so two names of one file are generally in two partitions.

| Option | Verdict |
|---|---|
| An inode table for every file | Rejected: every stat and create would touch two rows, for a feature that few files use |
| A copy of the attributes under each name | Rejected: a write would be a commit across as many partitions as the file has names |
| The first name keeps the attributes, and later ones point to it | Rejected: removing or renaming the first name, or deleting a tree above it, has to find the others |
| A link copies the file | Rejected: writes through one name would not show through the other |
| **At the second name, the attributes move to an inode** | Chosen |

An inode is an ordinary entry in a hidden directory, named by the file's id. Caching, sharing, locks, handoff and intents therefore apply to it without new code.
It stays in the partition where it was made, and does not move back when one name is left, because it does not know that name.

A stat of a linked file reads one more entry, which is cached like an ancestor. A link or an unlink is a two-phase commit unless both rows are in one partition.

## What it gives up

- A recursive delete is one commit, and so cannot know which links are below it. Their files' counts fall as the tree is reclaimed. Counting at once would need a visit of every tree, or a count of links in every ancestor.
- The check of a recursive delete sees a link and not its inode. In another user's sticky directory it treats every linked file as foreign, so it may refuse a delete that POSIX allows, and never the reverse.

## Mistakes

- A hard link to a symbolic link lost its target where a path led through it. The simulator found that.
- An operation that reads an inode and then changes its count through a step waits for the invalidation of its own copy. The conditions of an unlink, such as the sticky bit's owner, therefore travel with the step.

The history checker models link counts, and fsck compares them with the names. 13,500 seeds passed on edbfcd3.

## One file with thousands of links

**Problem.** Every Cromwell task links the same inputs. On 7440758 one file accepted 71, 42 and 3 links a second with 10, 1,000 and 10,000 in flight, and deleting
such a tree slowed all reclamation to under one entry a second.

| Cause | Change |
|---|---|
| A link or an unlink held the inode's lock through a two-phase commit | The inode's partition decides, and writes the inode after the names are prepared |
| Reclamation deferred a commit that held a decision, so the inode stayed in doubt for 100 to 200 ms | That commit has no step any more. A reader that waits for a deferred commit flushes it |
| Each wake-up extended a step's deadline, so it stored an intent after its sender had given up | A step has one deadline, which includes its time in the admission queue |
| A release woke every waiter | Writers queue by age, and are woken one at a time |

| Option | Verdict |
|---|---|
| Remove the name now, and decrement later | Rejected: a stat could see the name gone and the old count |
| Intents that hold a difference, of which many may be in doubt at once | Rejected: a stat needs all their outcomes, so one frozen coordinator blocks every stat |
| The name's partition prepares its writes and passes the decision to the inode's | Rejected: the paths would be validated before the decision point, and a rename of an ancestor can come between |
| **Redirect the request to the inode's partition** | Chosen. An unlink costs one more round trip of the client, and a fetch of its directory |
| Redirect again whenever the name has changed | Rejected: concurrent replacements of one name could starve. The second attempt uses the old step instead |

Only the chosen option was built. Copies were the next obstacle: each batch would invalidate every instance that stats the file, and wait for a frozen one. A stat therefore reads a changing inode at its
owner, without a copy. A listing cannot, because its page is atomic over several inodes. It takes copies, and owners hold them for longer each time that it loses one.

A step's error counted only if all that the operation had read was unchanged, so a link to an existing name would never have finished while the count kept changing. The inode is now exempt from that check, except
in a rename out of another user's sticky directory, where its owner matters.

### Measurements

One local cluster of two instances, on 32 cores that other work kept at a load average of 35 to 55. One Java client made 10,000 operations on one file, each in its own directory,
while three others ran stats, listings and renames of its links. No operation failed. Each figure is one run, in operations per second. The four changes were not measured apart.

| | 1,000 in flight | 10,000 in flight | 10,000, first runs of a new cluster |
|---|---|---|---|
| Link | 11,226; 13,500; 14,404 | 10,644; 17,584; 15,062 | 1,872; 3,014; 23,606 |
| Unlink | 9,387 | 11,850 | 5,959 |
| Rename over a link | 6,322 | 5,193 | 5,657 |
| Reclaiming the 10,000 directories | 3.9 s | 2.8 s | 3.4 s |

At first, every burst that outlasted the admission queue's second took 3.4 s or more: its refused requests were told to wait 1 to 2 s, while the instance was idle. The retry delay now follows the time
over which the backlog arrived, which is unchanged under sustained overload. That alone raised the renames at 10,000 in flight from 2,913 and 2,807 to 5,657 and 5,193.

Refusals still cost something. In two pairs of runs on new clusters, whose code was not yet compiled, links ran at 3,807 and 8,079 with 1,000 in flight, and at 2,599 and 6,937 with 10,000.
In the faster pair nearly no directory had to be fetched from the other instance.

In the simulator, 500 concurrent links took 2.4 s on 7440758, and 500 unlinks did not finish in 30 s. `HotInodeScenarioTest` now bounds each by 0.5 s.
