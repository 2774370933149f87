# The first operation in a new directory

## Problem

Each directory of a path has another owner, so the first operation in a new one fetched up to six ancestors one after another, and often read the store as well.
In `pipeline` that is more than 1% of reads, so it set their p99: 15 to 29 ms per second at 3,000 ops/s and a 2 ms round trip.

## Options

| Option | Result |
|---|---|
| **Fetch all missing ancestors at once.** The partition follows from the path, and its owner finds the directory by the path's hash. | Read p99 12 to 15 ms in nine seconds of ten (one run each, ten instances). |
| **Know that a new directory is empty** from the births of evicted directories, not of written ones | Store reads at 250,000 ops/s with a fault every 10 s: about 3,000 → 1,200 per second, in fleets of 70 and 50. Without faults, 2 per second at 45,000 ops/s, where 70,000 ops/s had caused 300. |
| Keep a task's directories in one partition | Rejected on paper. It saves about 22% of the messages, but every other client is redirected, and two hot directories that were made together could never be separated. |
| Prefetch when the directory is made | Rejected on paper. It saves one more round trip, which is less than the tail of a single round trip on these machines, and doubles the cost of a directory that is never used. |
| Skip the ping (C4) below nine sharers, to shorten deletes | Committed and reverted. In a fleet of six, a frozen sharer stalled all reads below the entry for 407 ms. |

A prefetch cannot be matched to an invalidation, because it lacks the directory's id. Any invalidation from its partition therefore voids it.

`NOT_FOUND` now names the first missing ancestor, so `mkdirs` needs one probe. We did not measure that alone.
