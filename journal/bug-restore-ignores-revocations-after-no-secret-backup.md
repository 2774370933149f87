# A restore revived revoked tokens

**Found by** the tester of the operator's tools, with `restore-ignores-revocations-after-no-secret-backup`. After `backup --no-secret`, every known
revocation was ignored. That revocations after the backup are lost with the original's secret file was known (K20).

**Cause.** `SecretRestore` returned early without saved keys, and only warned about a missing original.

**Fix.** Every manifest has the revocations and the secret file's ctime, and they are always merged. The original's keys are valid only if its file is
unchanged or a later version, or with `--keep-tokens`. The ctime exposes a reinstalled copy at the same path. A reinstalled copy that has some later
revocations passes for the current file, so the warning stays.

**Failed attempt.** The first fix refused every restore without the original's file. That broke the documented commands after a total loss, as two
scripts showed. It now adds no key and warns, and refuses only if `secret.file` has one already.

**Test.** `RestoredTokensTest` failed before the fix, and passes with it.
