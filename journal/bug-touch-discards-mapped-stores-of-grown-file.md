# A reply overtook the kernel's own change of an inode

**Found by** the mount's first tester.

**How it showed.** A `touch` discarded about one mapped record in 1,000 of a file that another mount extended. In `link-of-existing-file-gives-enoent`, `link` failed after about 100 calls.

**Cause.** The kernel adopts the size in a reply to SETATTR, LINK or CREATE unconditionally, when the caller wakes up, and drops the pages beyond it. The mount had raised the size in between. Likewise, the kernel decrements the link count after UNLINK, which a GETATTR had lowered already.

**Fix.** A `TrackedReply` counts as applied once its caller sleeps again or has released the kernel's lock. The mount raises no size, and reports no lower link count of an open file, until then.

**Rejected.** Waiting only for the lock, as the reviewer's prototype did: the next holder can be the waiter's own caller.

**Test.** `test_link_succeeds_while_file_grows` failed with the old mount in a run of 15 s. `test_touch_keeps_stores_to_grown_file` repeats the other race, but was not seen to fail in three runs of up to 15 s.

**Runs.** See [the mount's runs](leads-mount.md#runs).
