# Open files and working directories by id

Requests name paths, so a working directory got `ESTALE` once another mount renamed it, and an open file stopped seeing
changes. The mount needs the current path of an id, without a further commit in a create, rename or delete.
The options were compared on paper.

| Option | Verdict |
|---|---|
| Requests name only a directory's id and partition, which never change | A directory's mode is in its parent's entry, a deleted directory would accept children, and the cycle check and the flags of recursive deletes need the ancestors. |
| A row per id that says where the entry is | It is in a third partition for most renames, which costs a two-phase commit. |
| That row beside the entry, found by asking all partitions | No expiry to outrun, but a broadcast for each miss, and each deleted working directory is a miss. |
| Register open entries, as writers are | A commit per `open`, and FUSE does not report a `chdir` at all. |
| An expiring record in the commit of the rename | Chosen. |

## Records

A record's key is the end of a five-minute interval and the id, in the table of outcomes, whose range deletion removes it.
Without the old name in the key, any number of renames within a partition leave one row per interval. The price is that each
record has the whole new path. The last byte of the key is not UTF-8: otherwise a chosen request id would read the record as its outcome.

The search goes from the entry upwards. From the root downwards it would lose an entry that was moved out of a directory before that was deleted,
and a forged path would reveal where any directory went. Most deletions leave no record, so a missing record means
"deleted" only if the handle is newer than the partition's history. Otherwise the answer is "unknown", and the mount says `ESTALE`.

A file with contents or extended attributes leaves its last row. Without that, a reader missed what another mount wrote
in the second before it deleted the file. Reclamation writes no such rows, because it removes 10,000 entries per second.

## Handles

Skipping the permissions of ancestors needs proof that the caller once passed them, since a private mount is an ordinary user's
process. Ids can be guessed, so a handle is signed with the cluster secret. It is bound to the token's user and not to the acting user,
because a working directory is inherited across `setuid`.

## The kernel

The kernel keeps inodes until memory is short, so locating all of them would cost a request per directory that `find` has ever visited.
The mount reads `/proc` instead, with a `statx` that reaches no file system.

`getcwd` never reaches the mount, and FUSE has no notification for a rename. A lookup of the new name moves the kernel's entry, so the mount causes one.

A read at the end of a file returned nothing although the mount had answered the kernel's `getattr` with the new size. The same request had started an
invalidation of the file's pages, and the kernel discards attributes that were requested before an invalidation. Only the
periodic refresh invalidates now. It can still meet a `getattr` in flight, and then the next read has the bytes.

A wrong guess was that the kernel repeats every path walk after `ESTALE`. `mkdir` does not if the error comes from the lookup of its last name, so a deleted
directory gives `ENOENT` at once.

## Cost

`spate bench run pipeline --rate 5000 --duration 15s`, with two instances, on 32 cores with a load average of 35 to 60 from other work.
The two builds ran alternately, after one run each to warm up. The noise is larger than the difference, and the peak rate was not measured.

| Server CPU per operation | Runs | Mean |
|---|---|---|
| Without records | 778, 614, 600, 701 µs | 673 µs |
| With records | 753, 539, 608, 743 µs | 661 µs |

On that machine the first `fstat` of a directory after another mount renamed its parent took 26 ms, and the next 4 ms (medians of 50).
Finding a file after 120 unseen renames between directories took 0.28 s.

## Gaps in the departures

A replacing create, the reclamation of a deleted tree and the expiry of a temporary file stored no departure, because storing it and scheduling the garbage were two calls. `Disposal.disposeEntry` now does both.

The simulator sent no `locate_entry`. Once it did, 1 of 1,500 seeds reported a live directory as deleted: a time repair had left its departure under a key ten days ahead, and the search took the missing record as proof.
A handle now has its time epoch, and the answer across a repair is `UNKNOWN`.

The search for an inode lacked that rule. One seed deleted a linked file just before a time repair, and its holder got `DELETED` without the last contents. That answer is now `UNKNOWN` too.
