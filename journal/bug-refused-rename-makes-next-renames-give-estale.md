# A refused rename made the next ones give `ESTALE` (open)

**Found by** the tester of the clients, with a random comparison against a local directory. It was a regression of the [second node ids](bug-moved-directory-gives-estale.md).

**How it showed.** Another mount moved `job` to `done/job` and created `out` in it. `rename("done/job/out", "done/job")` rightly failed. Each `rename` of `out` then gave `ESTALE`, until a `stat`.

**Cause.** `job` was a parent and a last name, so it got an alias, below which the kernel cached `out`. The mount recorded `out` below the real directory. It therefore gave `out` no alias, and the kernel cannot move an entry during a rename.

**Attempts.** Both passed the test. They were compared on the same random sequences, with three names and many renames.

| Attempt | Result |
|---|---|
| Forget where the kernel has a directory that it received below an alias | In 140 sequences, valid renames with `ESTALE` fell from 6 to 1, but `mkdir` of an existing name gave it 4 times, and never before. |
| Mark such a directory, and give it an alias if it is the last name of a rename | In a larger set, valid renames with `ESTALE` fell from 9 to 1, and calls that must fail anyway from 9 to 7. Two of these were again `mkdir`, whose cause was not traced. |

The second is the one to continue. It was left out because no tester could try it, and aliases have caused several regressions.

**Test.** `test_rename_after_refused_rename` is an expected failure, and so is `test_rename_after_moves_by_both_mounts`, which the second attempt did not fix.
