# Recursive commands overflowed their stack

Found by the testers of the clients and of access control. It took a legal depth of 990.

**Cause.** A walk uses several frames for each name.

**Fix.** The depth of a path is bounded, so commands run on a thread with a stack of 32 MiB.

**Test.** `FsCommandIT.walksDeepestTree` failed before the fix and passed after it. On the real system,
`fs-recursion-overflows-stack-in-deep-tree`, `du-overflows-stack-on-deep-tree` passed 3 of 3 runs each.
