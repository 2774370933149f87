# RWF_NOAPPEND appended, and RWF_APPEND overwrote

**Found by** the mount's first tester, and by an audit.

**How it showed.** A write at offset 0 gave `aaaaX` for `Xaaa`. Of two mounts' writes with `RWF_APPEND`, one remained.

**Cause.** The WRITE has the descriptor's flags and not the call's.

**Fix.** The mount reads the flags from [the caller's arguments](mount-call-arguments.md).

**Without them.** An append's offset is the kernel's size, so one below every size that the kernel can have gets `EOPNOTSUPP`. Writing it there would overwrite data if that bound were ever wrong, and it was: a failed synchronous append left it too high (the tester of the mount's fixes). A failed WRITE now resets it. Any other request equals one without the flag (`known_bugs.py`).

**Test.** `test_noappend_write_is_not_appended` and `test_rwf_append_keeps_other_append` failed before the fix, and `test_submitted_direct_write_obeys_append_flags` before the mount read the control block of an `io_submit`. `special_mounts.py` has the refusal. The script passes 3 of 3.
