# A second salvage reused the first one's term and ids

**Found by** the fixer of [the first reuse](bug-store-salvage-reuses-ids.md), as an untried lead. It has no script.

**Symptom.** A shard was salvaged, lost all three disks, and was salvaged again from a disk that had missed the first salvage. It got the same id counters and the same term, so a disk of the first could have rejoined with other entries.

**Cause.** Both were derived from a count that only the lost disks had.

**Fix.** The upper half of the term is the number of seconds since 2020, or the previous number plus one if that is larger. The skip of ids has an offset below 2^32 that follows from this number. It is 0 for the number 1, so a stored first salvage replays as before.

**Limit.** No surviving disk knows the first salvage, so this rests on the clock. As for two restores, the ranges of ids are far apart with high probability, not with certainty: the second could meet the first one's N ids of a partition with a chance of about N in 2^31.

**Test.** `OldDiskTest.secondSalvageFromADiskThatMissedTheFirstReusesNeitherTermsNorIds` failed before the fix.
