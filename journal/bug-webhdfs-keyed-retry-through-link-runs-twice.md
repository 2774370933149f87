# A retry through a link ran twice

Found by an earlier reading of the code, then shown by the clients' tester. One key appended four times. The namenode's tester suspected a
second way.

**Cause.** A target with `..` or a trailing slash was resolved by a read, which can differ between attempts. The id at the target also
depended on which attempt was resumed.

**Fix.** The gateway now refuses the change. For `resume` in the Java client, the directory is resolved by a mutation that always fails,
whose outcome is stored, and each id follows from the last stored outcome.

**Cost.** The audit log shows that probe as a failed change of `.spate-probe`.

**Test.** `SymlinkIT.resumesMutationOnceAfterLinkInTargetHasChanged`, `resumesMutationThroughLinkOnceFromAnyAttempt` failed before the fix
and passed after it. The script failed against the fix, because it required the append to succeed. It now also accepts no record if every
attempt is refused, and passed 3 of 3 runs.
