# The kept writes of a failed job overwrote its rerun

**Found by** the tester of the clients.

**How it showed.** A job's `close` failed on a revoked token. A rerun on another mount rewrote and closed the file. When the token was replaced, the first job's writes overwrote it.

**Cause.** The mount [keeps writes](mount-failed-writes.md) whose publication fails, because shells ignore the error of `close`. It published them whatever had happened to the file since.

**Fix.** After a failed `close`, each further attempt first fetches the file. If its version has changed, the writes are discarded, and the job's next change fails. Appends are kept, since they overwrite nothing, and so are the writes of a file that has a writer without such a `close`. If the last attempt had an unknown outcome, one new version may be its own, and does not count.

**Cost.** A job that wrote one range of a shared file and whose `close` failed now loses that range, with an error, if another client writes the file before the cause has ended.

**What remains.** The check and the commit are two requests, so a change between them is still overwritten. So is a single change after an attempt with an unknown outcome; a rerun that truncates and writes makes two. A condition in the commit would not close this: an earlier attempt without it may still be on its way.

**Test.** `test_full_disk_keeps_only_appends_of_failed_close_after_other_change` failed before the fix. The case with a revoked token lost the rerun's output before the fix, and kept it in 3 of 3 runs after.
