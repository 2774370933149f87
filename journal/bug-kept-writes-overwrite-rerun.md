# The kept writes of a failed job overwrite its rerun (open)

**Found by** the tester of the clients.

**How it showed.** A job's `close` failed on a revoked token. A rerun on another mount rewrote and closed the file. When the token was replaced, the first job's writes overwrote it.

**Cause.** The mount [keeps writes](mount-failed-writes.md) whose publication fails, because shells ignore the error of `close`. It published them whatever had happened to the file since.

**Failed attempt.** 6e01a419 fetched the file before each attempt that followed a failed `close`, and discarded the writes, unless they were appends, if its version had changed. That kept the rerun's output in 3 of 3 runs. A tester showed two losses that it caused, so it was undone:

| Script | Cause |
|---|---|
| `child-process-discards-writes-of-open-file` | A child's `close` of an inherited descriptor sends the same FLUSH, although the writer goes on. |
| `failed-close-discards-after-earlier-change` | A write-only file is not refreshed, so a change from long before the `close` counted as a later one. |

**Left to try.** Waiting for the RELEASE, and discarding only if the other change is newer than the `close` and touches the same bytes.

**Test.** `known_bugs.py`: `test_rerun_after_failed_close`, an expected failure.
