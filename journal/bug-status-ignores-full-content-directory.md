# `status` ignored a full content directory

**Found by** a reading of the documented limits.

**How it showed.** Every write of contents failed, and `status` had no problem.

**Cause.** Nothing looked at that directory.

**Fix.** The status names a `content.directory` with under 1 MiB free, or one that does not answer in 2 s. It can judge only a directory that its own machine has, and does not see quotas or used-up inodes.

**Cost.** None known.

**Tests.** `ObservabilityIT.statusReportsAFullContentDirectory`, which fails with the check removed.
