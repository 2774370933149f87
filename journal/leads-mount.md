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
| An open file shows a false end when a refresh meets a GETATTR | Not reproduced in 491 reads of a byte that another mount had just synced, beside an `fstat` loop. |
| `sendfile` returns zeros from a truncated log | None in 611,905 calls after [the fix](bug-truncated-log-reads-zeros.md). |
| A large mapped array passes the limit of a publication's parts | Not run. It needs 4 million separate ranges between two publications, which are 500 ms apart. |
| The frozen-lock case of `MountIT` hung twice | The cause was not found: the old mount passed it 24 of 24 times under load. Two possible causes are gone. The search for a lost lock's holders read every process's `/proc/PID/stat` under the session's monitor, which blocks during an `execve`. And an unchecked exception dropped an unlock for ever. |
| A lock request that does not wait gets `EAGAIN` after the holder's `close` | Seen three times while other tests of the same user loaded the mount, and not fixed. `close` does not wait for the release, and a contender waits only 1 s for it. |
| With an expired token, a mutation gives `EIO` and not `EACCES` | Seen twice, and not fixed. The client reported an unknown outcome, probably because it had sent the request on an idle connection that the namenode then closed. |
| With `--directory-cache-timeout`, a valid rename gave `EINVAL` | Not tried. The kernel checks for cycles among its cached names. |
| A path of over 16,384 bytes gives `EINVAL` and not `ENAMETOOLONG`; overwriting a deleted open file grows its blob | Not tried. |

`flock` of a directory, `RWF_APPEND` and the offset after an append cannot be fixed: the kernel sends no request for the first, omits the flag of the second, and takes only a count from the reply to a WRITE. `known_bugs.py` shows each.

## Runs

The machine was shared, at a load average of about 100.

The counts are over successive stages of the fixes, and omit the failures of the attempts that each entry describes.

| Scripts | Passes |
|---|---|
| The ten of lost data that the first tester, the reviewer and the tester of pipelines wrote | 3 of 3 each |
| Their others, except those below | At least 3 of 3 each |
| `lock-reads-stale-file-after-missed-rename` | 1 of 1 |
| `mount-runs-out-of-memory-in-tree-walk` | 1 of 3. At a load average of 160, two walks reached only 18,054 and 14,722 of 60,000 files before the script's deadline. The mount still answered and logged no `OutOfMemoryError`; whether it was slowed by its heap was not determined. |
| The other fixed ones of the second tester and the tester of the fixes | 3 of 3 each |

pjdfstest fails the same four checks of `rename/24.t` as before.
