# A synchronous append deadlocked with a rename

**Found by** the tester of the clients.

**How it showed.** An `O_SYNC` appender and a `rename`, `unlink` or `lseek` of its file hung within 100 appends, and then all of the user's changes did.

**Cause.** After a cached write, the kernel releases its lock of the file and takes it again for the FSYNC. The other call got it in between, and waited for the end of the append, which had no timeout while the appender was in a write call.

**Fix.** A synchronous append ends with the request that has the last byte of [its arguments](mount-call-arguments.md). One that a bad buffer ends earlier is waited for 10 s at most. Most synchronous appenders are now direct as well.

**Test.** `test_synchronous_append_does_not_block_holder_of_kernel_lock` hung before the fix. The script passes with each of its three triggers.
