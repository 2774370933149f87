# A lock that does not wait got EAGAIN after its holder's close

**Found by** `test_last_close_releases_locks_of_description`, under load.

**Cause.** `close` waits only for the FLUSH, which announces the release, and contenders waited 1 s for that. The release first publishes all of the user's writes, which can take longer.

**Fix.** An announcement lasts until the holder withdraws it by setting its locks again, at most 15 s. The holder does so if no RELEASE has begun 1 s after the FLUSH, or after the end of the closing process. A contender waits for the announcements that it saw first, since a later one shows that the lock was held during its call.

**Cost.** One more commit after the close of a duplicate. If the holder's mount dies in that second, a contender waits until its session ends, and gets the lock.

**What remains.** If a mapping outlives the last descriptor, the kernel sends no FLUSH before the release.

**Test.** `test_nonblocking_lock_waits_for_slow_release` failed before the fix. `LockScenarioTest.announcedReleaseLastsUntilLockIsSetAgain` covers the namenode, and fails with its earlier timeout.
