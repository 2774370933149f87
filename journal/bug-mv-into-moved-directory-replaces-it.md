# `mv` into a moved directory can replace it (open)

**Found by** the tester of the last fixes.

**How it showed.** A process on one mount works in the empty directory `job`, which another mount moves to `done/job`. On the first mount, beside unrelated renames, `mv result done/job` exited with 0 and had replaced `job`, in 7 of 165 rounds. 453971e3 does so in 10 of 198.

**Cause.** The kernel moves a held directory's entry to a new parent only if it gets the mount's rename lock without waiting. While another rename between directories holds that lock, the lookup gives `ESTALE`. `strace` shows that `mv` of coreutils 9.1 gets this from its `open` of the destination with `O_DIRECTORY`, takes the destination for no directory, and renames onto it. That succeeds if the source is a directory and the destination is empty.

**Failed attempt.** The [second node ids of a rename's lookups](bug-moved-directory-gives-estale.md) were suspected, and removed on trial. The script then replaced the directory in 13 of 214 rounds, and `rename` of a held directory gave `ESTALE` again, so they stay.

**Why it is open.** The kernel takes the rename lock before it sends any request of that rename, and tries it after the reply to the lookup, so the mount cannot exclude the two. A second node id for every lookup of a moved directory would avoid the lock, but those ids have already caused two regressions. That was not built.

**Workaround.** `mv -t done/job result` never takes its target for the new name, and reports the `ESTALE`.

**Test.** `test_mv_into_held_moved_directory` is expected to fail. It stops after 3 s, so it often passes: it failed in 1 of 5 runs on a loaded machine.
