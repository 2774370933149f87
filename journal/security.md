# Authentication and TLS without a certificate authority

**Problem.** Every port needs authentication, links between machines need encryption, and a newcomer should do
nothing for either. Namenodes live for minutes on changing addresses, so certificates cannot be issued by hand.

| Option | Result |
|---|---|
| Bearer tokens | Not built: without TLS the token travels in the clear, and an impostor server collects it. |
| A CA in the secret file, its certificate in each token | Not built: needs a PKI library, and a second thing to rotate. |
| HMAC challenge-response that covers an ephemeral certificate | Chosen. One mechanism with and without TLS, and one secret. |

The JDK cannot create a certificate through a public API. A few lines of DER replace a PKI library, whose class
loading every namenode start would pay for. TLS runs on BoringSSL; the JDK's provider was not measured.

**Cost.** An echo of 80-byte requests on 32 loopback connections, with a throw-away program, single runs on a shared
32-core machine, no AOT cache. CPU is that of the server's event loop.

| | Plaintext | TLS |
|---|---|---|
| CPU per request, unpipelined | 12.3 µs | 15.6 µs |
| CPU per request, 16 deep | 0.86 µs | 1.42 µs |
| CPU per connection, first 100 | 1.6 to 2.2 ms | 3.6 to 4.5 ms |
| CPU per connection, after 3,000 | 0.2 ms | 0.8 to 1.0 ms |
| From `main` to listening | 0.5 s | 1.0 s |

**What the figures changed.** At 2 to 4 ms per handshake, a cold instance that connects to 600 peers at once could block its loop for longer than a
lease. A loop now opens, and accepts, at most six connections per iteration.

**Rotation.** A connection could stay open while any key id in its hello is valid. But key ids are public, so the
holder of a leaked key would survive its retirement. Closing every connection of a retired key would
instead drop all links between servers in the same second. So an initiator that learns a newer key proves it on its
open connections, and only connections without that proof are closed.
