# A large marker was removed before the data was published

**Found by** a reading of this journal, and shown by the mount's first tester.

**How it showed.** On a full disk, a job removed its marker of 8 KiB while its output was empty.

**Cause.** Files over 4 KiB could be removed to free space, and so could any file with unpublished writes.

**Fix.** Only a file's own writes are exempt from its removal.

**Cost.** Such a user frees space with `spate fs rm`.

**Test.** The two `test_full_disk_allows_removing_*` cases failed with the old mount. One replaces a test that required the exemption.

**Runs.** See [the mount's runs](leads-mount.md#runs).
