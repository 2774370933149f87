# The kernel kept the old name of a moved directory

**Found by** the mount's first tester, who also wrote `rename-of-moved-directory-gives-estale`, `getcwd-stays-stale-after-remote-move` and `getcwd-fails-after-move-and-return`.

**How it showed.** After another mount's move, 25 of 40 reads at the new path and every `rename` gave `ESTALE`, and `getcwd` stayed wrong.

**Cause.** The kernel moves a known directory only if it gets two locks without waiting. The mount looked up a moved working directory once, whatever the result.

**Fix.** A lookup that finds a directory under a new parent first drops the old name. A working directory is looked up each second while `/proc` shows a wrong path.

**Rejected.** Looking up every working directory, as the reviewer's prototype did: by its source, the kernel drops a name whose lookup is denied, and the mount's root is often `nobody`.

**What remains.** A directory that a process holds keeps its kernel entry, so its `rename` still gives `ESTALE` until the new name was looked up (`known_bugs.py`). The caller itself holds the lock that the move needs.

**Test.** `test_moved_directory_can_be_renamed` and `test_getcwd_recovers_after_move_and_return` failed with the old mount.

**Runs.** See [the mount's runs](leads-mount.md#runs).
