# A mutation with an expired token had an unknown outcome

**Found by** the mount's tests under load, as `EIO` instead of `EACCES`.

**Cause.** The client took every unanswered attempt for one that may have run. That included an attempt that still waited for its connection's handshake when the refusal ended the call, and one that crossed the server's close.

**Fix.** An attempt whose connection closes before its handshake has completed had no effect. A refusal closes such connections, and leaves a call alone while an accepted attempt may still be answered. A server no longer closes a user's connection at once: it names the first call id that it ignores, and answers the earlier ones for another 500 ms.

On a starved real cluster, 15 of 120 failures of 40 clients were then still unknown, as was each create that a paused namenode refused on waking. The client ignored replies to attempts that had timed out. A late `OVERLOADED` now ends the doubt about its attempt. In one rerun, with less starvation, none of 120 was unknown, and one of the two paused creates still was.

**What stays unknown.** On a real cluster, 12 clients sent a create with a revoked token to paused namenodes. If those woke after 30 ms, all were refused, in two runs. After 0.3 s, 1 s and 2.5 s, 2, 6 and 12 were unknown, and none was accepted.
The coordinators' refusal ends the call while the paused namenode still has the attempt. That outcome is right: the client sees the same if the namenode committed the create just before
its pause and the revocation. To learn more it would have to keep the connection until that namenode wakes or is killed, which delays the report of the bad token by up to a minute.
`SessionTest.mutationThatPrecedesTheExpiryOfItsTokenIsNotRefused` has that case.

**Cost.** The close comes 500 ms later; no request is accepted meanwhile. An attempt that a server received and did not answer in time stays in doubt, as it must.

**Tests.** `SessionTest.onlyALateRefusalEndsTheDoubtAboutATimedOutAttempt`, `mutationThatCrossesTheCloseForAnExpiredTokenIsRefused`, `mutationThatWaitsForAHandshakeWithAnExpiredTokenIsRefused` and `AuthenticationTest.namesTheFirstIgnoredCallBeforeClosingForARevokedToken`, seen failing before.
