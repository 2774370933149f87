# A repeated `publish` denied its effect, and a discarded edit was published

Found by the tester who checked recorded histories; the second was a lead of the clients' tester. After an unknown outcome and a delete, the
repeat gave `NOT_FOUND`.

**Cause.** The next request of any kind resumed the unknown one, which could run it, and ignored its reply.

**Fix.** A repeat is first sent under a new id, which the commit number makes safe. Only if that fails does `UnresolvedAttempts` resume the
earlier ones. It returns an applied reply, or else an unknown outcome whose cause is the error. Discarding an edit forgets its attempts. An
attempt that a namenode already has can still commit, as its unknown outcome said.

**Test.** `ContentOutageIT.reportsTrueOutcomesAfterOutage`, `neverPublishesDiscardedEdit` failed before the fix and passed after it. On the
real system, `repeated-publish-reports-not-found-after-taking-effect` passed 3 of 3 runs.
