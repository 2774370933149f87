# Reads and `fs rewrite` accepted a damaged adopted source

Found by the tester of the operator's tools. After the rewrite, `fsck --checksums` was clean.

**Cause.** The checksum was verified only if the ctime had changed.

**Fix.** A rewrite verifies the whole source first. A reader that goes from the start to the end hashes what it reads, and its last read
fails. A source has only one checksum, so a partial read still misses such damage: verifying before the first byte would make each task of a
split read the whole file.

**Cost.** A rewrite reads a source twice, and sequential reads compute SHA-256.

**Test.** `ContentIntegrityIT.detectsDamagedSourceWithUnchangedAttributes` failed before the fix and passed after it.
`backup-copies-corrupt-adopted-source` passed 3 of 3 runs. `detectsDamagedSourceInPartialRead` is an expected failure.
