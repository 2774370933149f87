# A resumed synthetic import mixed two formats

**Found by** the second tester of the operator's tools, with `bulk-import-resumed-after-upgrade-mixes-formats`. An import that 0.1 had begun left
files without contents.

**Cause.** A synthetic source's identity was its specification. That of a tree or a listing hashes the rows, and so was safe.

**Fix.** The identity has a suffix, so an older plan is removed and not resumed.

**Test.** `BulkImportTest.syntheticImportOfVersion01IsReplacedAndNotResumed` failed before the fix, and passes with it.
