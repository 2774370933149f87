# Locks accepted an expired handle

**Found by** a reading of the code.

**How it showed.** `HandleAuthority` kept a handle of any age in a lock request.

**Cause.** The handle of a deleted empty file could not be renewed, yet the file can be locked.

**Fix.** A search that finds a deletion renews the handle, and the exemption is gone. A holder can still renew for as long as it likes, as an open descriptor keeps its rights.

**Test.** `HandleAuthorityTest.expiredHandleAllowsNoLock` and `DepartureScenarioTest.renewsHandleOfDeletedEmptyFile` failed before the fix.

**Runs.** Those tests, and 200 seeds. The simulator's forged handles had relied on the exemption, and now have a time that never expires.
