# A stat during a truncation showed the old size

**Found by** an audit of unreleased work, and reproduced by the mount's fixer.

**How it showed.** Another mount reported the size 102, and a later `fstat` on the truncating mount 101.

**Cause.** The mount's reply had the new size by its code, so Linux 7.3 evidently returns its own size while a truncation is under way.

**Fix.** A GETATTR of `stat` waits until the kernel has applied the truncation's reply.

**Test.** `test_stat_during_truncation_is_not_behind_other_mount` failed within a second before the fix, and passed a run of 15 s after it.
