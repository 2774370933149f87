# Failing rmdirs starved renames and each other

**Found by** the namenode's tester, with `rename-error-starves-under-ancestor-rmdirs`.

**Symptom.** A rename to a taken name got no answer for 12 to 30 s. Of 40,000 rmdirs of one non-empty directory, 186 were answered in 20 s.

**Cause.** Each rmdir locked the entry and invalidated its copies, one at a time. A step's error was discarded whenever a copy had been fetched again.

**Fix.** Directories are compared by value; each change now gives a new ctime, so a value never recurs. An rmdir that has waited for a lock first inspects without one, which may only refuse.

**Test.** `renameToATakenNameFailsWhileAnAncestorKeepsBeingInvalidated` (with rmdir) and `concurrentRemovalsOfADirectoryThatIsNotEmptyFailTogether` of `ContentionScenarioTest` failed before the fix. The script passes on a real cluster.
