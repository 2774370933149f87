# The audit log had false lines and omissions

**Found by** the tester of access control. Also `audit-names-wrong-file-for-fchmod`, `audit-omits-refused-mutations` and `audit-omits-destructive-arguments`.

**How it showed.** A delete that never committed was logged as OK. An `fchmod` was attributed to the file that had reused its name. Denied delegations and malformed requests had no line. A truncating open looked like any other.

**Cause.** The only line was written at the decision, inside the operation's run. Only publications had their path checked, and any name in the file's directory passed.

**Fix.** `MutationAudit` writes PENDING at the decision and the outcome when the reply is released; moving the line alone would lose committed changes at a kill. A stored outcome that a retry gets is logged as repeated. Refusals at admission are logged. The path is checked whenever a locator or an inode's handle bypasses it, and only an upload's temporary name is exempt. A publication that was not applied is no longer OK.

**Cost.** Twice the lines for successful mutations.

**Tests.** Four new cases of `AuditLogIT`, each seen failing before. `logsOnlyAnUploadUnderAnotherNameOfItsDirectory` and `AuditFileTest.onlyAnAppliedPublicationIsOk` were added later, and fail with their fixes reverted. Each script passed 3 of 3 runs.
