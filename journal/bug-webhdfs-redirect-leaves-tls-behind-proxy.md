# Behind a TLS proxy, uploads were redirected to plain HTTP

Found by the clients' tester. The token went out in plaintext, and with nginx the file was empty.

**Cause.** The scheme came from the gateway's own socket.

**Fix.** A forwarding header that says https is honored. A TCP proxy sends none, so `--allow-http`, which is documented for proxies, also
means https (that branch has no test).

**Cost.** A deployment whose clients use plain HTTP needs `--redirect-to-http`.

**Test.** `GatewayIT.keepsTlsOfProxyInRedirect` failed before the fix and passed after it. On the real system,
`webhdfs-redirect-leaves-tls-behind-proxy` passed 3 of 3 runs.
