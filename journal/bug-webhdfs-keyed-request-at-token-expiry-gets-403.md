# A keyed request at its token's expiry got the final 403

**Found by** a tester of the gateway.

**Symptom.** Of 80 threads that repeated a keyed `MKDIRS` until the expiry, 9 got 403 instead of 401 or 504.

**Cause.** The [check of the key's time](bug-gateway-with-fast-clock-accepts-future-key.md) sent its `stat` outside the `try` that turns a refused token into 401.

**Fix.** It is inside, like every other request after the token's verification.

**Cost.** None.

**Test.** `RefusedTokenIT.keyedWebHdfsRequestNeverReportsAnExpiryAsADeniedEntry` fails without the fix. It refuses the token from each request of the call onwards.
