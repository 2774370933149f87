# A server with only a retired key kept its inbound connections

**Found by** the tester who checked histories.

**How it showed.** A coordinator was left out of a rotation. After the retirement, its lease grants still counted.

**Cause.** Only the acceptor checked the connection's key. The initiator proved the new key, and never learned whether the acceptor had it.

**Fix.** The acceptor answers a renewal with its own proof, under another label, so that it cannot reflect the initiator's. The initiator closes a connection whose last proven key is retired.

**Cost.** One frame per connection and rotation.

**Test.** `AuthenticationTest.closesConnectionToAServerThatHasOnlyARetiredKey`, which fails with the fix reverted. The script passed 1 of 1 runs.
