# A time repair made distinct times equal

**Found by** the tester of the operator's tools, with `repair-time-reverts-directory-mtime`. The clocks were a year ahead, and one file had tomorrow's mtime. After the repair, 15 of 20 directories
had an mtime from before their last child, and inputs were no longer newer than their outputs.

**Cause.** That mtime began the source range, so a year was scaled into a minute, and all times within half a second became equal. Two steps of the clock do the same.

**Fix.** A repair that must compress collects all future times, and limits the gaps between them to the largest length that fits. Distinct times stay distinct, and close ones keep their distance.
The list is stored with the plan, so that an interrupted repair continues with the same mapping. Above 2^24 times it still scales, which bounds the memory.

**Rejected on paper.** Taking the range only from ctimes: after a `chmod -R`, issued mtimes precede all ctimes, and would stay in the future. For the same reason tomorrow's mtime still moves.
A bounded list of gaps in the plan fails for an archive with many future mtimes.

**Cost.** A third scan, and up to 128 MiB in the store during the repair, only if it compresses.

**Test.** `RepairTimeTest.compressionKeepsCloseTimesDistinct` failed before the fix.
