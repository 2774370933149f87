# A full `TMPDIR` gave a stack trace

**Found by** a tester, with `full-tmpdir-prints-stack-trace`. `import` printed 38 lines instead of one.

**Cause.** `ScratchTable` loaded RocksDB's library in a static initializer, whose failure is an `Error` that no command handles. A `noexec` directory gave an `UnsatisfiedLinkError`.

**Fix.** Its constructor loads the library, and both failures become an exception that names the directory and the variables.

**Test.** `ScratchTableTest.unusableTemporaryDirectoryGivesAnExceptionThatNamesIt` failed before the fix.
