# A restore revived revoked tokens

**Found by** the tester of the operator's tools, with `restore-ignores-revocations-after-no-secret-backup`. After `backup --no-secret`, every known
revocation was ignored. That revocations after the backup are lost with the original's secret file was known.

**Cause.** `SecretRestore` returned early without saved keys, and only warned about a missing original.

**Fix.** Every manifest has the revocations and the secret file's ctime, and they are always merged. The original's keys are valid only if its file is
unchanged, or with `--keep-tokens`. The ctime exposes a reinstalled copy at the same path.

**Failed attempt.** The first fix refused every restore without the original's file. That broke the documented commands after a total loss, as two
scripts showed. It now adds no key and warns, and refuses only if `secret.file` has one already. It also trusted a file with more revocations, and any
file with a backup of format 3; the tester of these fixes revived a token through both (`restore-trusts-reinstalled-secret`).

**Checked again.** The rule also holds for a `secret.file` whose rotation has retired all of the backup's keys, because retired keys identify a cluster too
(`refusesACopyThatHasRetiredTheBackupsKeys`). A backup of format 1 names no key and adds none, so there the operator's choice of `secret.file` decides.

**Test.** `RestoredTokensTest` failed before the fix, and passes with it.
