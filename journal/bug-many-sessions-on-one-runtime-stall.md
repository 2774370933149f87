# Thousands of sessions on one runtime did not recover

**Found by** the independent audit: the full-size `FaultIT` failed with 6,000 sessions on one loop.

**Cause.** There were two. Each waiting client ran a timer every 10 ms, which took half of the loop's samples and delayed it by 100 to 400 ms, longer than the clients' timeouts. And nothing bounded the handshakes in progress, so the servers spent their time on sockets that the clients had already replaced.

**Fix.** The timers' interval grows by 1 ms for every 20 clients of the loop that wait. A runtime has at most 32 unfinished handshakes with one address. A usable routing reply cancels the client's other queries that are still in their handshake.

**Failed attempt.** The timers alone made it worse. The loop's delay had been throttling the connections; without it the process reached its limit of 20,000 descriptors, and half of the creates were unfinished after 83 s. With the bound they took 12 s.

| `FaultIT -DfullSize -DsessionsPerLoop=6000 -DinstanceCount=12`, one run each, 32 cores at a load of 60 to 100 | Until the first kill | Whole test |
|---|---|---|
| Before | 124 s | Stopped unfinished after about 200 s, in its last phase |
| After | 48 s | Passed in 168 s |

100 instances were not run, so a run that never finishes was not reproduced.

**Cost.** With 6,000 waiting clients on a loop, a timeout or a backoff ends up to 310 ms late. A runtime opens at most 32 connections to one server in three round trips.

**Tests.** `SessionTest.timersOfManyWaitingClientsDoNotSaturateTheirLoop` and `HandshakeLimiterTest`, which fail with their fixes reverted.
