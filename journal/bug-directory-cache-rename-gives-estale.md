# With cached names, a valid rename gave `ESTALE`

**Found by** the tester of the clients, with a random model check.

**How it showed.** With `--directory-cache-timeout`, `rename("job/out", "out/result")` failed after another client had replaced `out` by a directory from elsewhere.

**Cause.** The mount took the parent `out` for the rename's last name, and gave it a [second node id](bug-moved-directory-gives-estale.md). That mistake costs one `ESTALE`, and the kernel repeats a call only once. The stale cached name had already used that repetition.

**Fix.** A mount that caches names gives no second node id to a name that is also a parent in either path.

**Cost.** On such a mount, a held directory that has just been moved cannot be renamed through such paths until its new name is looked up, as in 453971e3.

**Test.** `test_directory_cache_allows_rename_into_replaced_directory_of_same_name` failed before the fix.
