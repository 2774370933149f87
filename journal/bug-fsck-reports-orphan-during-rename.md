# fsck reported an orphan during a rename

**Found by** the fleet's developer, in a run of `ChaosIT`.

**How it showed.** `ORPHAN`, with one rename in progress. The next checks of the same cluster were clean.

**Cause.** fsck looked up an intent's decision by equality with a rebuilt record. Format 4 added the decision's time, so no committed intent matched. No release had this.

**Fix.** fsck ignores that time.

**Cost.** None known.

**Tests.** The simulator now runs fsck once a second during its faults. Without the fix 2 of the first 8 seeds failed; with it 600 passed.
