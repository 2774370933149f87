# An upload into a renamed directory left its temporary file

Found by the clients' tester. The collector never removed it.

**Cause.** The delete used the old path, and the registration ended anyway.

**Fix.** Any end of a registration deletes a file that still has its temporary name.

**Test.** `ConcurrentWritersIT.deletesTemporaryFileOfUploadIntoRenamedDirectory` failed before the fix and passed after it. On the real
system, `upload-leaks-temporary-file-after-directory-rename` passed 3 of 3 runs.
