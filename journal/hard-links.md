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
