# `link` gave ENOENT beside an unlink of another name

**Found by** an audit, without a fault: after 26 to 213 links in 5 of 5 runs.

**Cause.** An unlink commits, a lookup of the remaining name reports a count of 1, and the kernel then decrements that for the unlink. `vfs_link` refuses a count of 0 without a request.
`Removals` delayed such a lookup only for an open file, on the wrong guess that the next lookup corrects a closed one. This `link` has already done its lookup.

**Fix.** Every reply that lowers a count waits for the mount's pending removals of that file. By reading, a late reply with an old count could also lower the recorded count, and so exempt the next reply.
The record is now lowered only to the current count, and only while no removal is pending.

**Test.** Both tests of `RemovalsTest` fail without the fix. `test_link_succeeds_beside_unlink_of_other_name` failed in 1 of 3 runs of 4 s.
