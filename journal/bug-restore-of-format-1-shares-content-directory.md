# A restored cluster deleted the original's blobs

**Found by** the tester of the operator's tools, with `restore-of-format-1-shares-content-directory`. It was known from reading. The tester also
noted that two machines' local clusters have equal loopback addresses.

**Cause.** Neither a backup nor a content directory of 0.1 names its cluster, so the directory counted as unused. Any shared store address counted as
replacing the original.

**Fix.** An unmarked directory with blobs needs `--take-over-contents`. Loopback addresses are recorded with the host name.

**Cost.** A copy of such a directory needs the option too, because it cannot be told from the original.

**Test.** `BackupRetentionTest` (`restoreRefusesAnUnmarkedContentDirectoryWithBlobs`, `loopbackAddresses…`) failed before the fix, and passes with it.
