# The end of an appending call was guessed

**Found by** the mount's first tester, who also wrote `append-is-split-without-proc-io`.

**How it showed.** A logger that used `io_submit` was never published, and blocked its user's changes. In a PID namespace, 78 of 814 vectored appends were split. So was an append that stalled for over a second.

**Cause.** A call had ended when the thread's count of writes changed, which asynchronous writes never do. Without `/proc`, any request that was not full counted as the last, and after 1 s every one did.

**Fix.** A direct request of under 256 bytes is the last. Otherwise a `LockBarrier` proves the end: the invalidation of an entry takes the kernel's lock of the parent, even of a file. The mount tests once whether the kernel does so. The timeout remains only for a waiter that may hold that lock itself, and only if `/proc` does not show the appender in a write call.

**Rejected.** A barrier for every append, as in the reviewer's prototype. Older kernels wait for that lock uninterruptibly, so a killed mount might never exit. It now starts only when somebody waits and the count does not tell.

**Test.** `test_asynchronous_appender_does_not_block_publication`, `test_serves_appender_outside_pid_namespace` and `test_stalled_append_is_not_split` failed with the old mount. No kernel without the barrier was available.

**Runs.** See [the mount's runs](leads-mount.md#runs).
