# Reads and `fs rewrite` accepted a damaged adopted source

Found by the tester of the operator's tools. After the rewrite, `fsck --checksums` was clean.

**Cause.** The checksum was verified only if the ctime had changed.

**Fix.** Every read is verified. An import records a checksum for each of up to 512 segments of at least 4 MiB. The first read in a segment hashes it, and keeps
the checksums of its chunks in memory; each read then verifies its chunks. This replaced the verification after a change of the ctime, its guess about the clock's
tick, the hash of sequential reads and the extra pass of a rewrite.

**Alternatives.** The first fix verified only complete reads. Verifying the whole source before the first byte makes each task of a split read all of it.
Segment checksums in `ExternalSource` would be copied into every extent, so scattered writes would exceed the limit of a commit; an extent has only those that it overlaps.
A tree of hashes needs a blob for each adopted file, with its collection and backup.

**Cost.** Up to 8 KiB in the entry of a source over 4 MiB, which the import hashes twice. A sequential read reads its bytes twice and hashes them three times.
A process's first byte of a 100 GB source costs a read of 200 MB, and of all of it while a source of an earlier version has only one checksum.
That lasts if the collector cannot read the source; `fs rewrite` ends it. For holes, see bug-sparse-source-read-looks-hung.md.

**Test.** `ContentIntegrityIT.detectsDamagedSourceWithUnchangedAttributes` failed before the fix and passed after it.
`backup-copies-corrupt-adopted-source` passed 3 of 3 runs. `detectsDamagedSourceInPartialRead` was an expected failure, and now passes.
