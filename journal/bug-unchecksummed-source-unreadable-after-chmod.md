# A chmod makes a source without a checksum unreadable

**Found by** the tester of the operator's tools, with `unchecksummed-source-unreadable-after-chmod`. It was a documented limit (K3).

**Cause.** A chmod and an edit whose mtime was restored leave equal attributes: the same size, inode and mtime, and a new ctime. Without a checksum
nothing tells them apart, and serving the second would be a wrong answer.

**Fix.** Partial. `--skip-checksums` needs a read-only mount. Files that were adopted earlier keep the limit, as
`AdoptedSourceChangeTest.sourceWithoutAChecksumStaysReadableAfterAChmod` shows; `fs rewrite` removes it. Letting the collector add checksums was not
tried: it needs a new operation and a scan of the namespace.

**Test.** `ImportedSourceTest.refusesToSkipTheChecksumsOfAWritableSource` failed before the fix, and passes with it.
