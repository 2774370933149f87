# After the checksum scan, fsck omitted the end of a lost range

**Found by** a tester, with `collector-hides-lost-range`. 453971e3 does not have it. No read returned wrong bytes.

**Symptom.** After an upgrade from the preview, fsck printed only the first offset of a [lost extent](lost-adopted-extents.md), so the operator could not tell which bytes to write back.

**Cause.** The collector's scan edits every adopted extent, and [an edit](bug-rewrite-hides-lost-extent.md) puts a lost range in a missing blob. Its error was that of any missing blob.

**Fix.** The error of such an extent names its range, also after a restore or a write.

**Test.** `ExtentReaderTest.errorOfALostExtentNamesItsRange` failed before the fix.
