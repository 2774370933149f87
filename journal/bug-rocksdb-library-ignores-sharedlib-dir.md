# The tools ignored `ROCKSDB_SHAREDLIB_DIR`

**Found by** a review of 3a617d68, which caused it. `rocksdb-library-ignores-sharedlib-dir` shows it on a `noexec` tmpfs.

**Symptom.** With a `noexec` `TMPDIR`, `spate import` ended with `UnsatisfiedLinkError`, although RocksDB's variable named a usable directory.

**Cause.** `RocksLibrary` always extracted the library below `TMPDIR`. The fallback of a store node on a `noexec` or full disk did so too, and left its copy behind when killed.

**Fix.** `RocksLibrary` extracts below the variable's directory if it is set, and the store node's fallback calls it. Catching the error instead would bring back the leaked copy.

**Tests.** `ScratchTableTest.loadsTheNativeLibraryFromTheConfiguredDirectory` and the last assertion of `StoreNodeTest.startsIfItCannotWriteTheNativeLibraryToItsDisk` failed before the fix.
