# A failed direct write truncated another mount's append

**Found by** the reviewer of the mount's finds.

**How it showed.** An `io_submit` that failed with `EFAULT` removed four bytes that another mount had appended and closed. So did a failed `O_DIRECT` write.

**Cause.** After a failed extending write, `fuse_direct_IO` truncates the file to the size that the kernel knows. The request equals that of `ftruncate`.

**Fix.** The mount reads the caller's system call from `/proc`. A truncation from a write is refused, or changes no byte if the size is current. If `/proc` does not tell, it is suspected only at the kernel's size and on a direct descriptor.

**Failed attempt.** That suspicion alone refused real truncations in a container (the tester of the mount's fixes, `ftruncate-of-shared-log-gives-estale`). The kernel asks for `security.capability` before `ftruncate` and not before a direct write, which now tells them apart. With `O_DIRECT` it asks before both, so there a hidden caller's truncation to a stale size still gets `ESTALE` once.

**Test.** `mount_appends.py`: the two `test_failed_*` cases failed with the old mount. `special_mounts.py` has both calls from outside the PID namespace.

**Runs.** See [the mount's runs](leads-mount.md#runs).
