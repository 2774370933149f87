# Clients outlived a restore

**Found by** the tester of the operator's tools, with `restore-mount-drops-fsynced-writes`. A mount reported success for writes that were stored
nowhere. It also served a discarded version (`restore-mount-serves-discarded-version`), and shared an exclusive lock
(`restore-desynchronizes-file-locks`).

**Cause.** A restore moves the namespace back, and the clients kept writers, versions, lock sessions and deletions of the discarded history.

**Fix.** A restore stores a `restore_id` in every partition. A client keeps the first one that it sees and sends it with each request, and
`RestoreFence` answers `CLUSTER_RESTORED` to any other. A stored outcome is still returned. The restored lock sessions expire, because nobody can
renew them.

**Alternatives and cost.** Skipping versions, dropping lock rows and fencing only the writers was designed first, and not built. It leaves a mount's
sticky "deleted" flag on a revived file, handles of inodes that no longer exist, a time epoch that went back, and versions across two restores. The
cost is that mounts and gateways must be restarted after a restore, and 3 to 11 bytes in each request and reply. A read replica relays until it has
learned the id.

**Test.** `RestoreFenceIT` failed before the fix, and passes with it.
