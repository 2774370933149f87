# Audited writes failed after a rename to a deep path

**Found by** the tester of access control, with `audited-write-fails-after-deep-rename`.

**Symptom.** Publications failed with "last_path has too many locators".

**Cause.** The namenode gave the writer a path that it then refused.

**Fix.** It returns no path over 1,000 names or 8 KiB.

**Cost.** The audit log names such a file by its former path.

**Test.** `StoredFieldRulesTest.writerGetsNoPathThatItsNextCommitCannotSend` failed before the fix. The script passes on a real cluster.
