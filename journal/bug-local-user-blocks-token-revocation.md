# Any local account could block a revocation

**Found by** the tester of access control, and the operator's tester (`secret-lock-of-root-blocks-service-account`).

**How it showed.** `token revoke` waited for ever behind another account's read lock. After root's first revocation, the secret's owner could not open the lock file.

**Cause.** The lock file followed the umask and the first caller.

**Fix.** It has mode 0600 and the secret's owner. It also has a new name, because an account that holds the old file open would keep it through a chmod.

**Cost.** None known.

**Tests.** `SecurityCommandsTest.updateLeavesOnlyOwnerOnlyFiles`, seen failing before. Each script passed 3 of 3 runs.
