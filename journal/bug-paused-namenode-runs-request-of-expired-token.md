# A woken namenode ran a request of an expired token

**Found by** the tester of the fleet's fixes.

**How it showed.** A namenode was paused with both clocks stopped while a token expired. A delete that began 8 s after the expiry succeeded.

**Cause.** Tokens were judged at the handshake and once a second. The grant that released the request corrected the clock, but nothing judged the token again.

**Fix.** The lease gate checks the connection's token when it releases a request, and refuses without effect.

**Cost.** A token's check per request. A connection no longer works for up to a second after its token's expiry.

**Tests.** `LeaseGateTest.tokenIsCheckedWhenItsRequestIsReleased`, seen failing before. The script passed 3 of 3 runs. With this fix, `writer-expires-after-token-replacement` passed 2 of 3 runs. Its failure was at a load average of about 150, where replacing the token may have outlasted that script's timeout of 20 s; that is not confirmed.
