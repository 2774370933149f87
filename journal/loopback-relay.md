# Relayed handshakes on loopback

Without TLS the handshake's proofs covered only the nonces. An account that listened on the port of an exited process could forward a
peer's handshake to a live server, and then use the authenticated connection. This was found by reading; `RelayTest` has such a relay.

| Option | Result |
|---|---|
| TLS on loopback by default | Not built. It costs CPU for every byte. |
| The proofs cover the acceptor's address | Not enough: the relay can accept a connection, release the port, and forward to the restarted server. |
| The proofs cover both ends' addresses and ports | Chosen. A machine has at most one connection with those, and nothing changes after the handshake. |

The initiator decides whether the endpoints are covered, because `tls.mode=off` must keep working through proxies, and a client in that mode
may meet a server in the default one. A relay that removes or rewrites the field invalidates the server's proof. The field exists so that
the server can name the cause to the user of an honest proxy.
