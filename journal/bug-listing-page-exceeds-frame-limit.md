# A directory of long links could not be listed

**Found by** the namenode's tester and the tester of access control, with `listing-page-exceeds-frame-limit` and `listing-of-long-links-never-finishes`.

**Symptom.** Each attempt closed its connection on a frame of over 16 MiB.

**Cause.** Pages were limited by count only.

**Fix.** Every page that a namenode builds ends at 4 MiB, also after inodes have replaced links. Store scans got [their own limit](bug-store-scan-has-no-byte-limit.md) later.

**Test.** `ListingPageScenarioTest.endsAPageAtAByteLimit` failed before the fix. The scripts pass on a real cluster.
