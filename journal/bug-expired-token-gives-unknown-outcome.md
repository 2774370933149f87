# A mutation with an expired token had an unknown outcome

**Found by** the mount's tests under load, as `EIO` instead of `EACCES`.

**Cause.** The client took every unanswered attempt for one that may have run. That included an attempt that still waited for its connection's handshake when the refusal ended the call, and one that crossed the server's close.

**Fix.** An attempt whose connection closes before its handshake has completed had no effect. A refusal closes such connections, and leaves a call alone while an accepted attempt may still be answered. A server no longer closes a user's connection at once: it names the first call id that it ignores, and answers the earlier ones for another 500 ms.

On a starved real cluster, 15 of 120 failures of 40 clients were then still unknown, as was each create that a paused namenode refused on waking. The client ignored replies to attempts that had timed out. A late `OVERLOADED` now ends the doubt about its attempt. In one rerun, with less starvation, none of 120 was unknown, and one of the two paused creates still was; its cause was not traced.

**Cost.** The close comes 500 ms later; no request is accepted meanwhile. An attempt that a server received and did not answer in time stays in doubt, as it must.

**Tests.** `SessionTest.onlyALateRefusalEndsTheDoubtAboutATimedOutAttempt`, `mutationThatCrossesTheCloseForAnExpiredTokenIsRefused`, `mutationThatWaitsForAHandshakeWithAnExpiredTokenIsRefused` and `AuthenticationTest.namesTheFirstIgnoredCallBeforeClosingForARevokedToken`, seen failing before.
