# The trash followed trashed links

Found by the clients' tester. A removed file landed in a link's target, and a dangling link blocked its name.

**Cause.** `mkdirs`, `rename` and `exists` followed links in the trash.

**Fix.** Below the trash a link exists and is no directory, so Hadoop picks another name.

**Test.** `SymlinkIT.trashFollowsNoTrashedLink`, `trashesRelativeLinkTwice` failed before the fix and passed after it. On the real system,
`hadoop-trash-moves-file-through-trashed-link`, `hadoop-trash-refuses-second-relative-link` passed 3 of 3 runs each.
