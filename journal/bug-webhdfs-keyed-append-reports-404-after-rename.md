# Keyed retries changed their outcome

Found by the clients' tester. An append that had succeeded gave 404, and so did a repeated `MKDIRS`.

**Cause.** Renewals followed renames outside the sequence of ids. `MKDIRS`, renames to the same file and the check for links decided by
reads. An empty body sent no commit.

**Fix.** The edits of a repeatable view follow renames by their own stored replies. The other operations decide from the reply of their
mutation, and an empty body sends a commit too.

**Test.** `ConcurrentWritersIT.repeatsOutcomeOfAppendToRenamedFile`, `refusesRepeatedAppendWithEmptyData`,
`GatewayIT.repeatsOutcomesOfOperationsThatChangedNothing`, `repeatsOutcomeOfRenameAfterSourceIsLinkedAgain` failed before the fix and passed
after it. On the real system, `webhdfs-keyed-append-reports-404-after-rename`, `webhdfs-keyed-retry-changes-outcome` passed 3 of 3 runs
each.
