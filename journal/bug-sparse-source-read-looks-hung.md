# A read of a sparse source looked hung

**Found by** the tester of the checksums' fix. A first small read in a sparse source of 1 TiB took 5 to 9 s. With the single checksum of an earlier version it read the whole terabyte, and so did
`fsck --checksums`, and a plain `fsck` or the collector after a change of the ctime.

**Cause.** The client runs on Java 17, which has no `SEEK_DATA`, so these read every hole.

**Fix.** The `spate` command provides `SEEK_DATA` as a service, which they all use. A wrong answer of it can only fail a checksum. In any program, a segment whose checksum is that of zeros is not scanned;
each read still verifies its chunks.

**A regression of this fix**, which its tester found with `java-17-cannot-read-large-adopted-file`: a Java 17 program with `spate.jar` could not load the provider, and its read failed.
A provider that cannot be linked is now ignored (`InstalledSeekerTest`).

**Still slow.** Other programs read the holes of a segment that has data. A backup's copy has one CRC, which covers its holes.

**Tests.** `LocalHolesTest` and `AdoptedSourceChangeTest.segmentOfZerosIsNotScannedButItsChunksAreVerified` time out without the fix.
