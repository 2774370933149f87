# Link counts included the names of a deleted tree from a bulk import

**Found by** the author of the fix for link counts, by reading.

**Cause.** A recursive delete waits for the reclamation of links only below a directory with `may_have_links`, which a bulk import did not set.

**Fix.** `StagedTree` sets the flag above each link, and the import sets it above its destination before it publishes that. The identity of a source omits the flag,
so that an import that an earlier version began can be resumed.

**Test.** `BulkImportTest.flagsExactlyTheDirectoriesAboveHardLinks` fails without the fix, and passes with it.
