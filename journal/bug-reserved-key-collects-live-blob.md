# A writer could get a live blob collected

Found by the tester of access control, by reading. The test then lost the first bytes of a file, with no change of its mtime.

**Cause.** A writer may reserve any key, and its reservations become garbage when it ends. They were compared only with the extents in the
entry, not with those in pages.

**Fix.** Half of a blob key is a hash of the other half and the writer's token. In a file with pages, only such keys become garbage.

**Cost.** The unpublished blobs of a dead writer from before the upgrade stay on the disk if its file has pages.

**Test.** `ConcurrentWritersIT.keepsPublishedBlobWhoseKeyAnotherWriterReserves` failed before the fix and passed after it. There is no
script; the tests run on a real cluster.
