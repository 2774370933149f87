# Listings starved renames within a split directory

**Found by** the namenode's tester, with `rename-in-split-directory-starves-under-listings`.

**Symptom.** A rename took 12 to 18 s beside 64 loops of listings.

**Cause.** It needed three ranges free in turn, and gave up its locks to any listing, however young.

**Fix.** Range locks follow wound-wait. A step, or a writer with locks, waits only for older listings. Validation keeps pages atomic, and a listing keeps its age when it reads again.

**Test.** `ContentionScenarioTest.listingsAndRenamesOfASplitDirectoryBothProgress` failed before the fix. The script passes on a real cluster.
