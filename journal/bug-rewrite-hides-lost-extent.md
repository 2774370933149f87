# `fs rewrite` hid a lost extent from fsck (partly fixed)

**Found by** a reading of the code.

**Cause.** A lost extent leaves a surplus in its source's reference count. When the last real extent went, the count was 1, which is not stored.

**Fix.** A count of 1 is stored if no extent or page of the file can still be in a source. fsck already reports any surplus.

**Still open.** A copy, a file that was rewritten earlier, and one with a page from before `source_free`. Their rows equal those of a file with a punched hole:
`FileCheckTest.reportsLostExtentAfterTheCountsWereRebuilt` has the same input as `acceptsSparseFileAndTruncatedLoss`.

**Test.** `ContentChangeTest.rewriteKeepsTheSurplusReferenceOfALostExtent` fails without the fix, and passes with it.
