# Changing hard links starved a listing

**Found by** the tester of the namenode's fixes, with `listing-of-changing-hard-links-starves`.

**Symptom.** A split directory with 600 touched hard links and concurrent creates gave no page in 30 s.

**Cause.** A page needs copies of all its inodes at one instant. By the code, collecting them outlasted the range locks, so the validation failed.

**Fix.** After 0.5 s a page with links is halved every 100 ms, down to one entry.

**Cost.** Such a directory takes more pages, each of which is atomic alone.

**Test.** `ContentionScenarioTest.listingReturnsAShorterPageIfItCannotGetAllInodesAtOnce`, which withholds one inode, failed before the fix.
