# A recursive delete took the user's own hard link for another's

**Found by** the tester who checked histories, and then the tester of the fix, with `recursive-delete-refuses-own-hard-link` and `recursive-delete-ignores-chown-beyond-link-limit`.

**Symptom.** The delete was denied for the user's file in another user's sticky directory.

**Cause.** A link has no owner field.

**Fix.** Inspections and proofs read the inode. A chown of an inode is not announced, so the deciding run reads these inodes again. It needs copies of all at once, so over 20,000 still deny the delete, with a message; an expected failure shows that.

**Alternatives and mistakes.** The first version skipped the second read past 4,096 links, and the tester got a chown past it.

**Test.** Three tests of `RecursiveDeleteScenarioTest` failed before the fix. The scripts pass on a real cluster.
