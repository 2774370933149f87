# Backing up the bytes of files

**Problem.** `put`, `backup`, `rm`, a wait past `content.retention`, and `restore` printed "intact", "restored" and "fsck: clean", and the file could
not be read. The manual asked for a snapshot of the content directory within the retention, and its recipe made a new secret, which ended every token.
The rejected options below were rejected on paper.

## Repeating a backup with no option

| Option | Verdict |
|---|---|
| A new directory each time, with hard links to a named earlier one | Needs an option, and one link per blob and backup |
| One directory that always has the latest state | A nightly backup after a mistaken `rm -r` destroys the only copy |
| **Generations that share one directory of blobs** | Blobs are immutable and uniquely named, so the files are the whole index. A generation only adds files |

Pack files would save an fsync per blob, but need an index of billions of rows and repacking to prune. With a file each, 4 threads copied 2,350 blobs of 4 KiB per
second on a loaded machine. Each copy has a CRC of its own, because adopted files and blobs of format 1 have no checksums. A blob is verified before it is copied,
since the CRC would also cover damaged bytes.

At first a backup only tested that a copy existed. A copy that was damaged later then spoiled every further generation, each of which was reported as complete while
the cluster still had the bytes. A backup now reads each copy that it relies on. Comparing sizes or times would miss flipped bits, and sampling would make "complete" a guess.

Blobs are found by reading the new segments back, so the store's cut is open for minutes even if the copy takes days.

## Keeping the collector away

| Option | Verdict |
|---|---|
| Copy the blobs in the garbage queues first | A race that a short retention loses |
| A lease in the store or in a file | A paused backup loses it, and a dead one blocks collection until it expires. A row also needs running namenodes |
| **A shared `fcntl` lock in the content directory** | Both sides already mount it. No clock is involved |

The collector tests the lock after it has fetched a page of records. Testing first would let a backup start, and a file be deleted, in between.
The cost: nothing is reclaimed during a long first backup. fsck holds the same lock, or it would report collected blobs as missing.

## Adopted files

Whoever restores expects the files whether or not the source tree survived, so their bytes are copied by default. Writing them back to the source's paths
would alter a tree that Spate does not own, so a restore makes blobs of them. The whole source becomes one blob, which keeps every offset valid, so each extent is
converted by itself, in entries and pages alike. Keys derive from a seed in the manifest, and a repeated restore overwrites its own leftovers.

## What the original cluster did after the cut

The first plan dropped writers' registrations. That would have left the temporary file of an upload for good, since only its writer's expiry deletes it.
A restore instead hashes the token and clears the reserved keys. It also clears ownership of sources, which the original may still use.

A restore drill with a copied configuration would share the original's content directory, and each cluster would delete the other's blobs. Refusing every
directory that has blobs would break the released recipe, which copies them first. The manifest records the inode and mtime of the directory's marker, which a
copy does not share, and the store's addresses, which a replacement in place does. A backup of format 1 has neither, and is not protected.

## Tokens

A secret that is kept separately is lost with the machine, so the backup holds it; it already holds every byte. Replacing the new cluster's secret would cut off
its running store nodes, so the saved keys are added as older ones. That would have revived a key that was retired after a leak, so the secret file now records retired ids.

A token that was revoked after the backup still came back. Revocations exist only in secret files. Having `token revoke` write to the backups fails when they are
offline or elsewhere, and ending all tokens is what the backup's secret avoids. So a generation records the path of the secret file, and a restore takes the revocations
from there if it shares a key id with the backup, and from all generations. That file may be an outdated copy, so the restore warns in either case.

## Whose directory it is

Kept tokens made a new mistake easy: a user changed only the addresses after a restore. The `put` succeeded into the original's directory, where the new cluster's
readers did not look, and a collector with that configuration deleted the original's live blobs.

| What identifies the cluster | Verdict |
|---|---|
| The secret's key ids | A restored cluster shares them |
| Addresses, or the store's id | They change when machines are replaced, and not when a cluster is restored in place |
| A setting | It is copied with the outdated configuration |
| **A random id in the root partition's header** | It works on every store, and a restore replaces it |

Existing clusters and directories have no id, and `collector --init` runs without a cluster. So the collector binds them in three steps: it assigns the id, writes it to the
directory, and records in the header that it has. Writes are accepted after each step, and only the third refuses unmarked directories. The id has a file of its own,
because existing manifests identify the directory by the inode and mtime of its first marker. Two clusters that both predate the ids cannot be told apart until one has run its collector.

A client fetches the id once, and reads the file for each new blob. A running mount would miss a restore at the same addresses, so a restore puts the id into every
partition's header, and each new writer's reply has it. The collector fetches it for each page of garbage.

## Rolling back to 0.1

The upgrade page offered the backup of 0.1 as the way back, but that has no blobs, and `fs rewrite` turns all of them into garbage. Never collecting blobs of format 1
would keep the plaintext and truncated bytes that the rewrite exists to remove. The upgrade now copies the directory.
