# The gateway served adopted sources with its own account

Found by the tester of access control. `OPEN` returned bytes for which the mount gave `EACCES`.

**Cause.** It opened sources directly.

**Fix.** `UserSourceOpener` checks the source and each directory against the token's user, with the modes that an import would derive from
their ACLs. The tester of the clients' fixes broke the first version twice: a view with request ids dropped the opener, and the JDK's
directory streams need read permission. The view now inherits it, and the walk uses `O_PATH` descriptors.

**Cost.** Access that only a named ACL entry grants is refused.

**Test.** `GatewayIT.servesAdoptedSourceOnlyToItsReaders`, `servesAdoptedSourceBelowSearchOnlyDirectory` failed before the fix and passed
after it. On the real system, `gateway-serves-forbidden-source`, `gateway-keyed-open-serves-forbidden-source`,
`gateway-refuses-source-below-search-only-directory` passed 3 of 3 runs each.
