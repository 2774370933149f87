# A retry through a link ran twice

Found by an earlier reading of the code, then shown by the clients' tester. One key appended four times. The namenode's tester suspected a
second way.

**Cause.** A target with `..` or a trailing slash was resolved by a read, which can differ between attempts. The id at the target also
depended on which attempt was resumed.

**Fix.** Under a fixed id, the directory is resolved by a mutation that always fails, whose outcome is stored, and each id follows from the
last stored outcome. The gateway's `APPEND` follows links in that way if it has a key.

**Alternatives and mistakes.** At first the gateway refused this append with all other changes through links, so the script found no record
instead of one. Letting every append follow links is unsafe: `distcp -update -append` over `webhdfs://` would extend a file behind a link in its
target (read, not run). DistCp sends no key, and an append removes nothing.

**Cost.** The audit log shows the probe as a failed change of `.spate-probe`.

**Test.** `SymlinkIT.resumesMutationOnceAfterLinkInTargetHasChanged`, `resumesMutationThroughLinkOnceFromAnyAttempt`,
`appendsOnceUnderKeyAfterLinkInTargetHasChanged` and `repeatsFirstOutcomeAfterLinkHasChanged` failed before the fix. The unchanged script
passed 3 of 3 runs.
