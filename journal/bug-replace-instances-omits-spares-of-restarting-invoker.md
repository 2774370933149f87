# `replace-instances` left old spares

**Found by** the platform's tester.

**How it showed.** Started during an invoker's restart, it exited 0, and an old spare later served.

**Cause.** The status lists only reachable invokers' spares, and no starting instance.

**Fix.** With spares enabled, the command does not finish while an invoker is unavailable, and adds all instances when one returns. It first waits up to 20 s for starting instances.

**Cost.** With a lost machine it replaces the rest, and then fails at its timeout.

**Tests.** `SparePoolIT`, seen failing before. The script passed 3 of 3 runs.
