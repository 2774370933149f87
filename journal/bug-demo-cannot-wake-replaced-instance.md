# The demo fails if its frozen instance is replaced (open)

**Found by** the final checks, in a fresh clone, beside the end of a full test run. A second run, on the idle machine, passed.

**Symptom.** No operation was wrong or unfinished and fsck was clean, but the demo exited with 1: "not every fault could be injected".

**Cause.** The frozen instance was killed 3.3 s after it became silent, before the demo's SIGCONT. That fits the documented rule for a replacement that has no room; the fleet had grown to 11 instances.

**Not fixed.** The demo should leave room for a replacement. There was no time for another full test run, and accepting the missing wake-up would loosen its verdict.

**Test.** None.
