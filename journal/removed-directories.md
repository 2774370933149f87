# Writes through stale paths

**Problem.** A write checks its path against copies, which only a lease keeps valid. If a namenode and the coordinators were paused together with their clocks stopped, the namenode could answer
"that directory is empty", and then create in it from a copy that it should have dropped. The create was acknowledged and reclaimed. The manual admitted this.
Directed scenarios showed two more forms: a rename or a link into the removed directory by any other stale instance, and two renames that move directories into each other, which loses both subtrees.

The rejected options were rejected on paper.

| Option | Verdict |
|---|---|
| The owner that answers an inspection drops its copy of the directory's entry | Covers only its own creates. Not a rename from a stale instance, a stale successor, or a new fetch from a replaced owner of the parent |
| A stored tombstone per removed directory | Deleting the tombstones needs a clock, and a new directory would need a store read |
| Confirm each directory with its parent's owner before the first write of an epoch | One more commit for every new directory |
| **Confirm only directories that may have been removed** | Chosen |

The owner of the children remembers the last 256 directories that it reported as empty or reclaimed. For older ones, and for earlier epochs, it has only the largest creation time, which is in the partition's
header and so shares the commit that the answer already waited for (L7). That time is a label: any values would be safe, and increasing ones make a new directory free.
A confirmed directory stays so while it is cached, also across a handoff. The cost is one request and one commit for the first addition to an old, uncached directory. It has not been measured on a cluster.

An inspection also had to wait for intents that are not in doubt yet. Before, only the invalidation of its copy stopped their coordinator from committing.

**Cycles.** A move of a directory to another parent confirms the directories between the two parents while it holds its source's lock. The first version did that before the prepare, and a rename loop in
`RecursiveDeleteScenarioTest` fell below its bound of more than 5 successes. Both now run in parallel. That made a seed loop without advancing time, because the confirmation consumed the refusal of the other call, which was then resent without a backoff. A move of a file, or within one directory, confirms nothing more.

**What remains.** A recursive delete returns before its subtree is visited. Until the reclamation reaches a directory, a stale instance can still write there, with the effect of a write just before the delete.
Excluding that takes a commit per ancestor and write, or a visit of the whole subtree before the reply. `lease.strict` excludes it.

`StaleCopyScenarioTest` has sharers acknowledge invalidations without applying them, and `models/confirmation.pml` has no lease at all.
