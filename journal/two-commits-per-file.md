# Two commits for a file

Creating 4 KiB through a mount took three commits: the create, the publication at FLUSH, and the end of the writer's registration at RELEASE. An isolated
file added two for its pin, and `tar -x` one for each of `futimens`, `fchown` and `fchmod`. Two is the minimum while `open` and `close` are durable.
The release was in the background, but it rewrote the entry, and so raced with the rename that often follows a close.

The kernel sends FLUSH at every `close`, and RELEASE only after the last one has returned. So a publication cannot know that it is the last.

| Option | Result |
|---|---|
| Never release a writer that has no reserved key | Not built. Each entry would keep about 50 bytes for good, and each rename in its first 30 days would store a forwarding record. A shorter expiry could make a live writer take a rename for a deletion. |
| No registration, and publish by handle | Not built. It would also give an empty file one commit. After an outage longer than the outcomes' retention, only the registration tells whether an append was applied. |
| Send a release with the next request | Not built. That request would wait for the invalidation of another entry. |
| Predict the last publication, and register again if that was wrong | Chosen |

The prediction is a descriptor's first publication by `close`, `futimens`, or `fsync` of a write-only descriptor without `O_APPEND`. A database or a log
keeps writing after a sync. A wrong prediction costs one commit, once for each open. A shell's redirection closes a copy before the first write, which publishes nothing.

To register again, the mount shows the signed handle from its open, because the file may have mode 0444 by then, as git's objects do. It does so at the next write, or
after 250 ms, since only a registration follows a rename through a long outage.
So a mount that is frozen right after the `fsync`, for longer than the record of another client's rename lasts, gives `ESTALE` for the next write. Nothing is lost, and `DepartureScenarioTest` has the expected failure.
Without the prediction every written file would need a third request, and a forwarding record for a rename that overtakes its release. An [index by id](handles.md) would fix it for all descriptors, but is a new format.

An attempt that closes can itself be the reason why its repeat finds no writer. That refusal used to mean a deletion, after which a mount keeps writes locally
and reports nothing. It now stays an unknown outcome until the attempt is resolved, and a reported loss if it has expired.

The opposite order was missed at first. With `client.deadline`, a closing attempt timed out in a frozen namenode, its repeat was applied without `close`, and the first attempt
then ended the writer unseen. After a rename, the next write and `fsync` succeeded and were dropped, in 19 of 48 files. A commit whose number is a repeat now closes nothing.
Making each repeat close too would also work, but after an outage longer than the outcomes' retention only a surviving registration tells whether an edit was applied.

## Commits, from the audit log

| Calls | Before | Now |
|---|--:|--:|
| Create, write, close; the same with `fsync` | 3 | 2 |
| With `futimens` | 4 | 2 |
| `touch` of a new file | 3 | 2 |
| With `futimens`, `fchown` and `fchmod`, as by root's `tar -x` | 6 | 4 |
| An empty file | 2 | 2, and 1 with a [deferred close](#an-empty-file) |
| Open, append, close, while the user has the file open for writing | 3 | 1, or a share of one |

The column "Before" and the row for root follow from the code; `written_files.py` checks the others. In `tasks` with 8 workers, 307 of 314 files that were
written once took two commits. The others took three, as when another worker's change publishes them before their close.

`fchown` and `fchmod` follow `futimens`, which has already published. Merging them would mean answering a call before its commit.

A write-only descriptor needs no pin, so it stores none.

## An empty file

It has no publication that could end its writer, so the release had a commit of its own. That ran in the background, but the next create's `fdatasync` queued behind it.
It also invalidated other caches, because an entry that was never written loses its pin key then.

| Option | Result |
|---|---|
| The client collects releases and sends them in bursts | Not built. A rename after the close would need a forwarding record, and each burst would end the [polling](serial-latency.md) of a serial caller. |
| The release waits for the partition's next commit, and so does its reply | Not built. A reply that takes 200 ms looks like a slow namenode, and holds a thread. |
| **It joins the next commit, and is acknowledged at once** | Chosen. The reply shows nothing of the entry. If the owner fails first, the writer expires like that of a crashed client. |

A read of the entry at its owner sends the commit at once. The writer's own cache keeps the entry, so a `stat` after the close is a hit.

The first version sent the release without the cache's id. The owner took it for another client's change, found the directory hot, and refused its grants: 3.0 requests for each file instead of 2.0.
With the id, 100 empty files took 106 commits, against 348 for 200 before. The gain in latency has not been measured.

## Other programs

One run each as an ordinary user, on a tree of 88 files and 16 directories. Their calls account for nearly all mutations, so only answering before a commit could remove more.

| | Mutations | Reads | Mutations for each file |
|---|--:|--:|---|
| `cp -a` | 328 | 8 | Create, the publication with its times, and the mode |
| `rsync -a` | 589 | 108 | Create, publication, rename, and three changes of attributes |
| `rm -rf` | 104 | 1 | One |

## Around the commits

A system call trace of 300 creates in `leased` mode has, for each, 2.3 messages to the servers including the lease's renewals, one WRITE and no GETXATTR.
Each writable open read `/proc/PID/status` of all its ancestors to find its job. That is now cached for a second by thread. Two reads of `/proc` remain: the caller's groups,
and the arguments of a write at the end of the file, which may have `RWF_APPEND`.
