# A cut-off mount read stale bytes without a bound

**Found by** the mount's second tester.

**How it showed.** 30 s after another mount's write, `pread` returned the old bytes.

**Cause.** A failed refresh was only logged.

**Fix.** After 10 s without one, the file's pages are dropped and a READ refreshes first.

**What remains.** Executables and closed mappings are exempt, because a failed fault kills the program. The pages of an `O_RDWR` file stay, because a writeback during an outage would lose its stores. A first version took any FLUSH for the close, and so exempted a descriptor after a `fork`.

**Cost.** Reads of open files wait in an outage, and fail after `client.deadline`.

**Test.** The case of cached pages in `test_accepted_write_survives_token_expiry` failed before the fix.

**Runs.** See [the mount's runs](leads-mount.md#runs).
