# `import --bulk --abandon` deleted blobs in another cluster's directory

**Found by** the tester of the operator's tools, by reading.

**Cause.** A restored cluster has its original's unfinished plans, whose blobs the original may since have published. Removing a plan did not check whose
`content.directory` it was given.

**Fix.** Every removal of a plan with blobs checks that first, also when another import supersedes it.

**Test.** `BulkImportTest.unfinishedImportLeavesNoRowsOrBlobs` failed before the fix, and passes with it.
