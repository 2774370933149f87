# A write was reverted by the writeback of its page

**Found by** the mount's first tester.

**How it showed.** 2 of 8,185 synced `pwrite` calls were lost while another process stored to the same page.

**Cause.** The kernel copies a write into a page and unlocks it before it sends the WRITE. The page was dropped, and a READ overtook the WRITE. The page then had the old bytes and its copy the new ones, so the next writeback took the old bytes for a store.

**Fix.** `BufferedWrites` finds the pages that another thread has read since their last WRITE. The WRITE leaves their copies alone and drops them before it replies. It may itself hold the lock of its last page, so that wait ends after 100 ms; no loss depends on it.

**Rejected.** Direct I/O for `O_RDWR` descriptors passed in the reviewer's prototype. It needs Linux 6.6, and would [lose reads into mappings](bug-read-into-mapping-loses-pages.md) through these descriptors.

**Test.** `test_write_survives_stores_to_its_page`, a race, failed with the old mount in a run of 10 s, and not in one of 4 s.

**Runs.** See [the mount's runs](leads-mount.md#runs).
