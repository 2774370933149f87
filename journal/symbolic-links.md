# Following symbolic links outside the mount

**Problem.** Hadoop and WebHDFS reported a link as an entry of length 0. Spark and Arrow skip such an entry, so a job whose inputs were staged
as links lost rows without an error.

## Who follows

| Option | Outcome |
|---|---|
| The namenode | A mutation is bound to one partition, and a link's target is in another. It would need a new request id anyway. |
| The client, with a `stat` per component | Costs every path, or needs a second walk after an error. That walk is a read, so a retry under an `Idempotency-Key` could resolve differently and run twice. |
| The client, from the error (chosen) | `NOT_DIRECTORY` names the link and its target. A path without links costs nothing, and a retry gets the same link from the stored outcome. |

The next request's id is the last one plus 2^40, as a redirect adds 2^48. One step still depends on a read: a target with `..` after a name,
or with a trailing slash, resolves that name first. A retry takes other steps only if that name has changed its target in between.

The Java client follows only in a view, because its first release promised never to follow.

## A link that cannot be followed

Failing the listing would make one bad link hide its directory. Reporting the type `SYMLINK` is the original
fault again. So the link is listed as a file that is not empty, and the read fails.

I expected the limit of 40 links to end cycles. It ends a chain, but two links to ancestors give up to 2^40 paths: Hadoop's own `testLSRootDir` was still listing
after nine minutes. A link to a directory on the listed path is now listed as a file too. That costs one parallel `stat` per component, only for a page with a link to a directory.

## Absolute targets

`/mnt/spate/a` means `/a` only to someone who knows the mount point, and a Spark executor has no mount. Rewriting the target would change `readlink`, and `rsync` would
then see a difference. A setting alone is not a default. So the mount and the importer store the translated path beside the target. Links of storage format 1
have none, so a client also consults its mount table, where a mount is named after a coordinator of its cluster, and the setting `mount.points`.

## Writes through links

`hadoop fs -chown -R` descends wherever a listing says "directory", and cannot be told that this one is a link. A user could therefore have a superuser give away
any file. A superuser's change of mode or owner now stops at another user's link. Applying that to all users was rejected: jobs set permissions below shared project links.

That left an ordinary user's own files exposed: `-chmod -R 755 share` followed `share/input -> ../private`, and a move by `FileUtil.copy` deleted what was behind the link.
The file system sees the same calls as from a job that names `share/input/file` on purpose.

| Option | Outcome |
|---|---|
| No change through any link | No job can commit its output below a linked directory. |
| No listing follows a link to a directory | Simplest and complete, but the Spark example's input has such a link, and the job would fail. Chosen for WebHDFS, whose paths are only strings. |
| The file system remembers the links that it has listed | A call's result would depend on unrelated earlier calls, and on which gateway answers. |
| Listed paths carry their link, in a subclass of `Path` | Chosen for `spate://`. It stops the moves of `FileUtil` and `FileContext`, and a loop over `listFiles`. |

The shell rebuilds every path from a string, so the subclass does not reach it. It walks with `listStatusIterator`, so I first made only that listing show a link to a directory as a file.
Hadoop's `testRecursiveRootListing` failed, because all listings must agree. Now a change of mode or owner is refused behind a link while an iterator of that thread is positioned at it,
and always at a link's own name. Skipping that link silently would leave a file exposed after an explicit `chmod 600 link`.
Other changes by a program that rebuilds its paths, such as `distcp -delete`, still pass through links.

## Absolute targets on the mount

The kernel followed an imported link into the source tree, so a write altered the source. `readlink` now returns the path below the mount point, and `st_size` its length.
A relative target would also work in a bind mount, but would break when the link is copied. A target that already leads to the right entry through a local mount is unchanged.
