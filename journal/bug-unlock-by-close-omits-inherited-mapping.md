# Locks guessed their files from /proc/PID/maps

**Found by** the mount's first tester, who also wrote `lock-leaves-private-mapping-stale`, `mapped-name-with-carriage-return-leaks-locks` and `process-name-hangs-directory`.

**How it showed.** Half of the increments through an inherited mapping were lost. A private mapping stayed stale under a lock. A carriage return in a mapped name leaked every unlock, and one in a process name forged its parent.

**Cause.** An unlock wrote back only what the maps of the unlocker and the openers showed. Files of `/proc` were split at CR too, and an unchecked exception dropped a pending unlock.

**Fix.** The maps are no longer read. A lock covers the files that its user, root or a process under the lock has opened. `/proc` is split at LF, and an unlock is kept after any exception.

**Cost.** A lock takes a request for each of these files, and an unlock drops the cached pages of those that are open with `O_RDWR`.

**Test.** `mount_lock_scope.py` has a case for each. All failed with the old mount.

**Runs.** See [the mount's runs](leads-mount.md#runs).
