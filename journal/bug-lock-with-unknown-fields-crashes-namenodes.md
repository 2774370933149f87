# Unknown fields grew a lock row past the store's limit

**Found by** the tester of access control, with `lock-with-unknown-fields-crashes-namenodes`.

**Symptom.** 197 locks with a 64,000-byte unknown field halted one owner after another.

**Cause.** Messages of a request were stored with their unknown fields, which no limit counted.

**Fix.** Every mutation is parsed again without unknown fields before it runs.

**Cost.** One more encoding and parse of each mutation; not measured.

**Test.** `StoredFieldRulesTest.storesALockWithoutItsUnknownFields` failed before the fix. The script passes on a real cluster.
