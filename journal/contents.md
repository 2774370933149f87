# Where the bytes of a file live

**Problem.** Pipelines need contents, but clients reach the shared directory directly, as different
operating system users, and an entry is keyed by parent and name, so nothing can find a file by its id.
The rejected options below were rejected on paper; only the chosen ones were built. This is format 1;
[contents-format-2.md](contents-format-2.md) and [contents-reclamation.md](contents-reclamation.md) say what replaced parts of it.

## Blobs

| Option | Verdict |
|---|---|
| One mutable blob per file, with a secret name | For a group member to append, the blob must be 0666, so whoever can read it can write it. Appenders on two machines overwrite each other. |
| One immutable blob, copied by each writer | Safe, but `echo >> log` is quadratic and patching a header copies the file. |
| **Extents over immutable blobs** | A publication is one commit, so appends are atomic and a retried HTTP append is deduplicated like any mutation. Fits an object store. Needs compaction. |

Compaction first was to merge the run with the fewest bytes. That rewrites one growing extent every few
appends. Merging the run whose longest member has the smallest share copies each byte 3.7 times over
100,000 appends (the scenario of `CompactionTest`).

## Keeping keys out of stat

An HMAC of the file id needs a cluster key that survives rotation and restore. Random keys in the entry
need none, but stat and list send stored bytes without parsing them. The first plan put the secret field
last, which needs a scan or a cached length. As field 1 it is encoded first, and an entry without
contents costs one byte comparison.

The blob's name includes the file id. Otherwise a reader could publish a known key in a file of their
own, delete that, and have the collector delete the original's bytes.

## Finding a renamed file at close

A writer addresses (partition, parent id, name), which survives renames of ancestors. Renaming the file
itself leaves one forwarding record per registered writer, stored among the request outcomes under the
writer's expiry, so existing range deletion removes those of dead writers.

The first design kept records and used a move counter to stop the loop A → B → A → deleted. Deleting
a record when it is followed needs no counter, because that reply is itself a stored outcome. It needs
the entry's lock during the read, or the file could return and leave in between.

Registration would make an empty file cost two commits. Closing without changes has nothing to publish,
so it unregisters in the background.

## Garbage

Records form a queue per partition, with both indexes in the partition header. Polling an empty queue
reads nothing from the store, and an acknowledgement is idempotent. Writers register their next blob keys
in advance, so the blob of a crashed writer is reclaimed with its file and no directory is ever scanned.
