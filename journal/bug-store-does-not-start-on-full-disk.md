# A store node did not start on a full disk

**Found by** the store's tester, once on a full disk and once on a `noexec` mount. It has no script.

**Cause.** The node extracts RocksDB's native library into its data directory.

**Fix.** If that fails, it uses the temporary directory, which is RocksDB's default. Its replicas are then `FAILED` until there is space.

**Test.** `StoreNodeTest.startsIfItCannotWriteTheNativeLibraryToItsDisk` fails without the fix.
