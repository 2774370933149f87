# A collector that ran through a time repair deleted open files

**Found by** the testers of histories and of the operator's tools, with `collector-after-repair-time-deletes-open-files` and `collector-deletes-open-files-after-time-repair`. 51 of 64 deleted open files were unreadable.

**Cause.** A pass collects garbage up to a time that it fixes when it reads the pins. After the repair that time was in the future, and so selected garbage that was newer than the pins.

**Fix.** The pins record their time epoch, and a page of garbage from another epoch starts a new pass. A client had the same mistake: its next burst of opens named a start from before the repair,
which protected nothing. The namenode now limits that start to its own time.

**Rejected on paper.** Refusing a limit in the future misses one that the true time has just passed.

**Tests.** `GarbageCollectorTest` and `ContentReclamationIT.burstThatClaimsAFutureStartKeepsLaterGarbage` failed before their fixes.
