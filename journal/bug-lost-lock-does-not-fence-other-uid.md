# A lost lock fenced the wrong writers

**Found by** the mount's first tester, who also wrote `lost-lock-discards-other-job`.

**How it showed.** A job that root started with `flock LOCK setpriv` overwrote the next holder's file. A job that held no lock lost its writes when another job of its user lost one.

**Cause.** A lock session covered exactly the locker's uid.

**Fix.** It also covers any process that runs under the lock, by its lineage at the time of the write. The writes of the user's other jobs still name the session. If it is lost, they are published without it, provided that no other client has written the file.

**Failed attempt.** The first rule looked only at a writer's ancestors, and let every append survive. The tester of the mount's fixes broke it with a child that holds the lock for its parent (`lost-lock-of-child-does-not-fence-append`).

**Rejected.** Publishing each covered write before its reply made writes 65 times slower in the reviewer's prototype.

**What remains.** If the holder's own writes are discarded, the changes of jobs below a common ancestor still fail for 2 s. A script's `touch done` and an unrelated job of the same shell send equal requests from equal lineages, and the former must fail. The user's mapped stores are discarded too: a writeback names no process, and at `munmap` it arrives while the table of mappings is locked and no longer has the file. Both end in errors, whereas a guess would publish a write under a lost lock.

**Test.** `test_frozen_mount_selects_writes_under_lost_lock` and `test_unlock_publishes_writes_of_holder_under_other_uid` failed with the old mount. The former also failed with the first fix.

**Runs.** See [the mount's runs](leads-mount.md#runs).
