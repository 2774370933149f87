# Leads on the mount

| Lead | Result |
|---|---|
| Writes to a deleted file that only an `O_PATH` descriptor holds vanish | Real. The mount now keeps them until the kernel forgets the inode, if it removed the name itself. `test_unlinked_file_keeps_writes_for_path_descriptor` failed before. After another client's deletion they still end with the last descriptor. |
| An `O_PATH` descriptor of a directory gives `ESTALE` after a remote rename, or `EACCES` after a `chmod` of its parent | Not in this code: `test_path_descriptor_of_directory_survives_rename_and_chmod` passed with the old mount too. |
| `flock` gives `ENOLCK` beside `chmod` | Not reproduced. By the code, another lookup could replace the handle with one without rights before an open had added its descriptor. A pending open now keeps the rights. |
| A killed caller's change is not ordered before the release of its lock | Real by the code, not run. An unlock now waits for such changes. |
| A mount without free descriptors takes an unreadable `/proc` for "no open files" | Real by the code, not run. The call now fails. |
| Invalidations pin the carriers of the virtual threads that renew locks | Not run. They use platform threads now. |
| After `close`, stores and `munmap`, an immediate `open` on another mount misses bytes | Within the promise of 2 s. `munmap` waits for the writeback but not for the release, and no request marks the last page. A marker or an unlock still publishes them. |
| With `--directory-cache-timeout`, a valid rename gave `EINVAL` | Not tried. The kernel checks for cycles among its cached names. |
| A path of over 16,384 bytes gives `EINVAL` and not `ENAMETOOLONG`; overwriting a deleted open file grows its blob | Not tried. |

`flock` of a directory, `RWF_APPEND` and the offset after an append cannot be fixed: the kernel sends no request for the first, omits the flag of the second, and takes only a count from the reply to a WRITE. `known_bugs.py` shows each.

## Runs

The machine was shared, at a load average of about 100.
