# A woken namenode accepted a token that had been revoked during its pause

**Found by** a reading of the code, by the tester of the fleet's fixes.

**Cause.** The secret file is reloaded once a second on another thread. After a pause, the waiting requests raced with that reload.

**Fix.** The lease gate runs a user's request only if the file was read in the last 2 s, by the monotonic clock and by the coordinators' median. Otherwise it refuses retryably. The gateway has no secret, and asks a namenode for each request.

**Alternatives.** Reading the file on the event loop after a pause needs no refusal, but a hung disk would then cost the lease.

**Cost.** A namenode whose read of the secret file hangs serves no token, and [then exits](bug-hung-secret-read-blocks-tokens.md). A step of the median delays requests by up to 1 s.

**Tests.** Both cases of `AuthenticationTest.tokenThatIsRevokedDuringAPauseIsInvalidAtItsEnd`, seen failing before. On a real cluster, four creates that waited at stopped namenodes were not accepted; that was not run without the fix.
