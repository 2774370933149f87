# Cached directory names outlived moves, deletions and permissions

**Found by** the mount's second tester, who also wrote `cached-name-of-deleted-directory-stays` and `directory-cache-bypasses-search-permission`.

**How it showed.** With `--directory-cache-timeout`, a write to a new directory overwrote a file in the one that had been moved away, a deleted directory kept its name, and `nobody` read below a directory that it may not search.

**Cause.** The mount followed a held directory, but only a `stat` by root removed the old name. It also relied on the kernel's check of the ancestors, which says nothing about `nobody` and a squashed root.

**Fix.** A move or deletion expires the kernel's name, and held entries are located each second. Those two callers get no handle, so the namenode checks the ancestors.

**Cost.** With either cache option, a scan of all descriptors in `/proc` each second.

**Test.** The three parts of `test_directory_cache_verifies_names_and_permissions` failed with the old mount.

**Runs.** See [the mount's runs](leads-mount.md#runs).
