# A deleted file could not be opened after a write and a chmod

**Found by** the tester of the clients.

**How it showed.** An `open` of `/dev/fd/N` gave `ENODATA`, if the file was empty at its deletion.

**Cause.** The `chmod` put the local size into the published snapshot, which then looked like an entry with a size and no contents.

**Fix.** The snapshot keeps its size. The open file has the local one.

**Test.** `test_unlinked_empty_file_can_be_opened_after_write_and_chmod` failed before the fix.
