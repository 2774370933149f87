# A paused bulk import deleted published blobs

**Found by** the second tester of the operator's tools, with `superseded-bulk-copy-deletes-published-blobs`. After its repeat had completed, a woken
importer deleted one blob per thread.

**Cause.** Both runs derive the same names, and `DerivedBlobs` deleted that name before writing and after an error.

**Fix.** It writes under a random name and renames after the sync. The temporary names of one import share a prefix, and so a subdirectory, from which
the last step deletes leftovers.

**Cost.** A second directory sync for each blob; not measured.

**Test.** `DerivedBlobsTest` failed before the fix, and passes with it.
