# One `Error` stopped an invoker's starts for good

**Found by** a reading of the code, for a `cluster up --instances 2` that had one namenode after 122 s.

**Cause.** The invoker caught only exceptions of a start. After an `Error`, such as that for a limit on threads or for a jar that is being replaced, the start stayed first in its queue.
The invoker still looked healthy, and the assigner waits without a limit for a queued start.

**Fix.** An `Error` fails that start, as an exception does.

**Cost.** None known.

**Test.** `InvokerTest.startThatThrowsAnErrorDoesNotBlockLaterStarts`, seen failing before. It was not shown on a real cluster.
