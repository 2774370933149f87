# A refused truncation took effect later

**Found by** the mount's first tester.

**How it showed.** `ftruncate` gave `EACCES` with an expired token. After the token was replaced, it emptied what another mount had written meanwhile.

**Cause.** The truncation stayed in the pending edit when its publication failed. So did a synchronous write.

**Fix.** `OpenFiles.publishAlone` publishes the earlier writes, then the edit, and withdraws the edit if that fails. After an unknown outcome the one attempt may still have taken effect, but it is not repeated.

**Cost.** Two commits for a truncation after unpublished writes.

**Test.** `unpublished_writes.py`: `test_accepted_write_survives_token_expiry` and `test_full_disk_withdraws_synchronous_write` failed with the old mount.

**Runs.** See [the mount's runs](leads-mount.md#runs).
