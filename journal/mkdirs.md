# The cost of mkdirs

**Problem.** At the peak of a burst, `mkdirs` had a p50 of 45 ms, three times that of other writes. It is 4% of `pipeline`'s writes, so it set their p99.
A task's first directory starts a [group](affinity.md), so its entry and its children are in two partitions. That took a commit, one to four fetches and another commit, in sequence.

## Options

In the simulator: `pipeline` at 5,000 operations/s on 40 instances with 150 shared directories, a 2 ms round trip and a commit of 3 ms, one run each. A create takes 7.6 ms.

| Option | `mkdirs` p50 / p99, ms | All writes' p99, ms | Outcome |
|---|---|---|---|
| Two requests | 19.9 / 36 | 21.0 | |
| **The first request tells the second one's owner to fetch the path** | 15.8 / 29 | 17.1 | Chosen. Only the two commits remain, for two more peer messages per task |
| And says where each ancestor is, so that all are fetched at once | 15.8 / 28 | 16.9 | Built in the commit "Prefetch all groups of a new directory's path at once", and removed |
| The client sends both requests at once | 12, on paper | | Not built. The second must wait until the directory exists, and after a wrong guess until a timeout |
| The last level starts the group, and the levels above it stay in the parent's partition | As a create | | Built before af1979db, and removed |
| The first entry lists the other levels, which their owner creates on first use | | | Not built. Every read, removal and check of a directory could then have to write, with a confirmation (L8) |

It was a wrong guess that the serial fetches of a cold path would outlast the first commit and the client's round trip. Three fit in that time, and few paths need more.
The notice is sent only when the first request has decided. Sent earlier, it could make its receiver a sharer of the absent name, which the write would have to invalidate.

The single commit is the fastest, but it misplaces a directory that is first made as an ancestor. Spark makes each output directory that way, so all tables of a warehouse would be in one partition.
It is safe only if such a directory moves when it gets a second name. That needs a transaction over three partitions, with departures for handles and announcements to recursive deletes.

A further gain would hardly move the p99: the rename that publishes a task is as frequent, takes two commits too, and has the renames' p99 of 16.8 ms.
Below a [split parent](hot-groups.md#splitting-the-parent), `mkdirs` takes one commit.

A mount sends one `mkdir` for each level. One that starts a group sends the same notice, since the kernel next asks for the new directory's time, at its children's owner.
That saves the owner's fetches in the simulator. With real processes the gain was within the noise of compilation.
