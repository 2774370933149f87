# A backup pruned the only copy

**Found by** the tester of the operator's tools, with `backup-of-empty-store-prunes-generations`. A scheduled `backup --keep 1` of a rebuilt, empty
store deleted the lost cluster's generation. In `rollback-refused-after-later-backup`, one generation of a newer format kept the preview from
restoring its own. Two of the tester's leads were real too: `--metadata-only --keep` deleted the last contents, and `--keep` pruned under a running
restore.

**Cause.** A directory was tied only to the secret's key ids, and pruning looked only at the generations' numbers.

**Fix.** Manifest format 4 has a `StoreVersion`: the cluster id, and each partition's id counter. The id alone is not enough, because it is 0 until a
collector runs. A backup refuses another id, a lower counter and another format. Pruning spares generations with more contents, and needs
`restore.lock`, which a restore holds shared.

**Cost.** A full backup into a new directory after each restore and change of format.

**Test.** `BackupRetentionTest` failed before the fix, and passes with it.
