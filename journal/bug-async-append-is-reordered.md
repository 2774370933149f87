# An asynchronous append was stored out of order

**Found by** the mount's first tester.

**How it showed.** The mebibytes of an `io_submit` of 8 MiB were permuted.

**Cause.** The kernel sent the parts in parallel, and the mount appended them as they arrived.

**Fix.** The mount clears `FUSE_CAP_ASYNC_DIO`.

**Cost.** `io_submit` of direct I/O now blocks until it is done.

**Test.** `test_asynchronous_append_keeps_its_order`. It failed with the old mount and passes now.

**Runs.** See [the mount's runs](leads-mount.md#runs).
