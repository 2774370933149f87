# A recursive delete took the user's own hard link for another's

**Found by** the tester who checked histories, and then the tester of the fix, with `recursive-delete-refuses-own-hard-link` and `recursive-delete-ignores-chown-beyond-link-limit`.

**Symptom.** The delete was denied for the user's file in another user's sticky directory.

**Cause.** A link has no owner field.

**Fix.** Inspections and proofs read the inode. A chown of an inode is not announced, so the deciding run reads these inodes again. That needs copies of all at once. Past 20,000, the delete instead gives the root a watch id, visits again, and decides only if the id is unchanged. A chown of any inode first removes it.

**Alternatives and mistakes.** The first version skipped the second read past 4,096 links, and the tester got a chown past it. The second denied the delete past 20,000. Using the root for every such delete would be one rule less, but any steady chown of linked files could then starve a small delete too. A counter in each partition would need a new kind of row.

**Cost.** A delete past the limit visits twice, and invalidates the root once, as does the next chown of a linked file. Steady chowns [starved it](bug-chowns-starve-recursive-delete.md) at first.

**Test.** Four tests of `RecursiveDeleteScenarioTest` failed before the fix. `deletesAnyNumberOfOwnLinksUnderAStickyBitAndNoticesAnOwnerChange` also fails if the chown leaves the id. The scripts pass on a real cluster.
