# RWF_NOAPPEND appended

**Found by** the mount's first tester.

**How it showed.** A write at offset 0 gave `aaaaX` for `Xaaa`.

**Cause.** The WRITE has the descriptor's flags and not the call's.

**Fix.** An append's offset is the kernel's size. One below every size that the kernel can have gets `EOPNOTSUPP`. Writing it there would overwrite data if that bound were ever wrong, and it was: a failed synchronous append left it too high (the tester of the mount's fixes, `append-unsupported-after-failed-synchronous-append`). A failed WRITE now resets it.

**What remains.** A write at or above a size that the mount has reported since its last append equals a real append (`known_bugs.py`).

**Test.** `test_noappend_write_is_not_appended`. It failed with the old mount and passes now.

**Runs.** See [the mount's runs](leads-mount.md#runs).
