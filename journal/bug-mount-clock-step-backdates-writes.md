# A step of the mount's clock froze mtimes

**Found by** the tester of the platform.

**How it showed.** After the clock was set back, a file's mtime was 13 s older than a file that was created before its last write.

**Cause.** `WriteClock` added an offset to the wall clock, which publications did not correct.

**Fix.** It advances by the monotonic clock, and by the wall clock's forward steps, since a suspension stops only the former.

**Test.** `WriteClockTest.advancesAfterWallClockStepsBack`. The old class had no monotonic source, so the test was seen to fail with the new one changed to follow backward steps.

**Runs.** See [the mount's runs](leads-mount.md#runs).
