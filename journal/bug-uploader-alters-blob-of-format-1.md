# The uploader of a blob of format 1 could alter it (partly fixed)

**Found by** a reading of the code.

**Cause.** The uploader's account owns the blob, and version 0.1 recorded no checksum.

**Fix.** The collector's scan for missing checksums covers these blobs too. From then on reads, `fsck --checksums` and backups verify them.
Copying them into format 2 in the background was rejected, because it needs their space again until the old blobs are collected.

**Still open.** A change before the scan reaches the file. No fix is possible, because nothing recorded the original bytes, and the change may precede the upgrade.
The uploader can restore the blob's mtime. A ctime after the publication also follows from a copy or a chown of `content.directory`, so refusing it would make intact files unreadable.
`alteredBlobOfFormat1IsReported` is the expected failure.

**Tests.** `AdoptedSourceChangeTest.blobOfFormat1IsVerifiedOnceItHasChecksums` and `ContentChangeTest.addsChecksumsToPlaintextBlobOfOneVersion`.
On a real cluster, a blob of 7fcc23b that was altered after the scan failed its read and `fsck --checksums`.
