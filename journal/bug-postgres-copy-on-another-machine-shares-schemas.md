# A copy of a local cluster on another machine shared its schemas

**Found by** the store's fixer, while checking whether a copy can upgrade the original's schemas. `postgres-copy-on-another-machine-shares-schemas` shows it with a network namespace. A tester found it independently, with `postgres-copied-directory-shares-schemas`.

**Symptom.** Both clusters started. The copy removed a directory, and the original still returned it.

**Cause.** The owner of the schemas is a secret and a set of addresses. A copy has the secret, and every machine has the loopback addresses of `cluster up`.

**Fix.** A node with a loopback address marks its pooled sessions with a shared advisory lock on two hashes: of that address, and of its boot id and network namespace. It refuses to start while its address has a session with another second hash.
If the original is stopped, the copy is the moved cluster and starts; the original is then the one that is refused.

**Failed attempt.** The first version compared the sessions' client addresses. The tester's script reaches PostgreSQL through a relay, which makes them equal.

**Rejected on paper.** A host name or an inode in the owner: both change when a container or a directory is moved, and either is a format change. An exclusive lock: the stale session of a killed node would block its restart.

**Cost.** Only with a loopback address: one statement for each new connection, and after a power loss a start is refused until PostgreSQL has ended the old sessions, which takes up to 30 s without a proxy.

**Limit.** An original that has no session, because it is cut off, looks like a stopped one. Refusing the copy then would refuse every move, so the manual forbids running both.

**Test.** `PostgresSetupTest.startIsRefusedWhileACopyOnAnotherMachineRuns` fails without the check.
