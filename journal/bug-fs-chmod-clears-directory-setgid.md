# `spate fs` differed from coreutils

Found by the testers of the clients and of access control. `chmod` cleared a directory's setgid bit. `touch`, `ln` and `mv` ignored a
trailing slash, `rm -f` failed below a file, `touch` failed on a dangling link, `get` dropped execute bits, and `du` counted nested operands
twice and wrapped at 2^63.

**Cause.** Each case was missing.

**Fix.** Each follows coreutils, except that an overflowing sum is an error, in content summaries too.

**Test.** `ModesTest.keepsSetgidBitOfDirectory`, `FsCommandIT.trailingSlashNeedsDirectory`, `forcedRmIgnoresPathBelowFile`,
`getKeepsExecuteBit`, `duCountsNestedOperandOnce`, `duReportsOverflow`, `SymlinkIT.followsLinksInCommands` failed before the fix and passed
after it. On the real system, `fs-chmod-clears-directory-setgid` passed 3 of 3 runs.
