# A gateway with a fast clock did not refuse a future `Idempotency-Key`

**Found by** the platform's tester, in the code.

**Cause.** The gateway asked for the service's time only if the key was ahead of its own clock.

**Fix.** It always asks.

**Cost.** One `stat /` for each request with a key.

**Test.** `IdempotencyKeyTest`, seen failing before. It was not run on a real cluster.
