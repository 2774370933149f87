# The gateway misjudged revoked and expired tokens

Found by the testers of access control and of the clients. Three operations gave 200, and keyed ones 504.

**Cause.** A token was verified once.

**Fix.** It is verified for each request.

**Cost.** One `stat /` for each request.

**Test.** `GatewayIT.refusesExpiredTokenThatItHasServed` failed before the fix and passed after it. On the real system,
`gateway-accepts-revoked-token`, `webhdfs-keyed-request-with-expired-token-gets-504` passed 3 of 3 runs each.
