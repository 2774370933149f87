# A malformed namespace target made an unremovable link

**Found by** the tester of access control, with `malformed-namespace-target-breaks-mount`.

**Symptom.** `ls -l` and `rm -r` on the mount gave `EINVAL`.

**Cause.** Only the length of `namespace_target` was checked.

**Fix.** It must be absolute and in the text form of names.

**Test.** `StoredFieldRulesTest.refusesAMalformedNamespaceTarget` failed before the fix. The script passes on a real cluster.
