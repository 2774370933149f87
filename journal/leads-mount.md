# Leads on the mount

| Lead | Result |
|---|---|
| Writes to a deleted file that only an `O_PATH` descriptor holds vanish | Real. The mount now keeps them until the kernel forgets the inode, if it removed the name itself. `test_unlinked_file_keeps_writes_for_path_descriptor` failed before. After another client's deletion it keeps them while `/proc` shows a holder. `test_file_deleted_by_other_mount_keeps_writes_for_path_descriptor` failed before. |
| An `O_PATH` descriptor of a directory gives `ESTALE` after a remote rename, or `EACCES` after a `chmod` of its parent | Not in this code: `test_path_descriptor_of_directory_survives_rename_and_chmod` passed with the old mount too. |
| `flock` gives `ENOLCK` beside `chmod` | Not reproduced. By the code, another lookup could replace the handle with one without rights before an open had added its descriptor. A pending open now keeps the rights. |
| A killed caller's change is not ordered before the release of its lock | Real by the code, not run. An unlock now waits for such changes. |
| A mount without free descriptors takes an unreadable `/proc` for "no open files" | Real by the code, not run. The call now fails. |
| Invalidations pin the carriers of the virtual threads that renew locks | Not run. They use platform threads now. |
| After `close`, stores and `munmap`, an immediate `open` on another mount misses bytes | Within the promise of 2 s. `munmap` waits for the writeback but not for the release, and no request marks the last page. A marker or an unlock still publishes them. |
| An open file shows a false end when a refresh meets a GETATTR | Not reproduced in 491 reads of a byte that another mount had just synced, beside an `fstat` loop. |
| `sendfile` returns zeros from a truncated log | None in 611,905 calls after [the fix](bug-truncated-log-reads-zeros.md). |
| A large mapped array passes the limit of a publication's parts | No loss was seen. Storing every second byte of 16 MiB, 8 million ranges, was published correctly in 34 s. Beside another mount's writes to the file, the gaps cannot be filled: that `msync` had not ended after 400 s, at a load average of 80 to 200, and the mount had grown to 19 GB. Past the limit the writes would be discarded with an error. `test_msync_of_separate_ranges_beside_other_writer` is an expected failure: 65,536 ranges took 268 commits, against 12 without the other writer. |
| The frozen-lock case of `MountIT` hung twice | The cause was not found: the old mount passed it 24 of 24 times under load. Two possible causes are gone. The search for a lost lock's holders read every process's `/proc/PID/stat` under the session's monitor, which blocks during an `execve`. And an unchecked exception dropped an unlock for ever. It passed both later runs. A new test did hang like it, because a child that it started during the pause closed an inherited descriptor of the paused mount; no such descriptor was found in this case. In 58 more runs, at a load average of up to 200, it did not hang, and the case beside it showed [a race](bug-lock-loss-fails-write-of-other-job.md). |
| A lock request that does not wait gets `EAGAIN` after the holder's `close` | [Fixed](bug-nonblocking-lock-fails-after-close.md). |
| With an expired token, a mutation gives `EIO` and not `EACCES` | [Fixed in the client](bug-expired-token-gives-unknown-outcome.md). The test requires `EACCES` again. |
| With `--directory-cache-timeout`, a valid rename gave `EINVAL` | Real, and open. It needs no option: the destination is a descriptor or working directory that another client has just moved out of the source. The kernel finds the source among the destination's cached ancestors, and sends no RENAME. A destination that is named by its path is looked up, and works. `test_rename_into_held_former_descendant` is expected to fail. A new node id for the source would avoid the check, but the mount would have to locate every held directory in each lookup of a rename; that was not built, because those ids have caused three regressions and this is an error without an effect. |
| A path of over 16,384 bytes gives `EINVAL` and not `ENAMETOOLONG` | Fixed, for 1,000 names too. `test_path_over_limit_gives_enametoolong` failed before. |
| Overwriting a deleted open file grows its blob | Not tried. |
| `getcwd` gives `ENOENT` while a moved directory is looked up | [Fixed](bug-moved-directory-gives-estale.md). |
| A mapping gets `SIGBUS` after a missed remote rename | Real, and kept. A mount was paused for 10 minutes, with a `namenode.outcome.retention` of 2. The mappings of two renamed files and a deleted one then got `SIGBUS`; those of an unmoved file and of one below a renamed directory got the new bytes. The mount cannot find the file, which others may have changed. Its reads give `ESTALE`, of which `SIGBUS` is the form in a page fault. Serving the old pages [lost committed rows](bug-lock-reads-stale-file-after-missed-rename.md). Finding it needs [an index by id](handles.md), which is a new format. A record lasts up to 5 minutes beyond the retention, so the expected failure is simulated: `DepartureScenarioTest.findsFileAfterRecordOfRenameHasExpired`. |
| With cached names, `mkdir` keeps giving `ESTALE` after another mount renamed `c` over `a` and recreated `c`, and this one removed `a` | Real, and fixed. The mount marked the directory as deleted, but did not expire the name `c`, under which the kernel had it. `test_directory_cache_expires_old_name_of_removed_directory` failed before. |
| An `O_SYNC` write that returned `EIO` in an outage was partly applied | Not tried. A commit without an answer may take effect, and a write of several requests has several commits. |
| One verification error of rsync with `--cache-timeout` | Not tried. |
| `mount_tools.py` came near its timeout | No hang: each system call costs two requests for each name of its path, and at a load average of 60 a request took 5 ms, so the script took over 100 s. Its independent tools now run concurrently, and git copies no templates. It still took 143 s, of the 180 s allowed, beside four other test runs on six cores, and once timed out there. Its time only measures the load, so the timeout is now 120 s for each command, which detects a hang sooner, and 15 minutes in all. |
| `unpublished_writes.py` failed once under load | The output was not kept. By the code, it had three races. Its 20 s token had to outlast the start of two JVMs and the setup, yet expire within the 20 s of a wait. And a child read once as soon as two other files had expired, although its own may have been refreshed a second later. The test now switches to a short token after the setup, and the child reads after the documented 10 s. |

Two bugs cannot be fixed, and `known_bugs.py` shows each. `fuse_dir_operations` has no `flock`, so the kernel locks a directory without a request. And the reply to a WRITE has only a count, which the kernel adds to the offset that it chose before the request, so the offset after an append omits other mounts' appends.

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
