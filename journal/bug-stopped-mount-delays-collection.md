# A mount that is stopped after a burst of opens delays collection (open)

**Found by** the final checks. `collector-stops-without-free-inodes` sends SIGTERM to a mount right after its last open. It had passed after [its own fix](bug-collector-stops-without-free-inodes.md), but failed 3 of 4 runs on a busy machine.

**Symptom.** For the script's 40 s the collector deleted nothing, and reported no error. Nothing is lost.

**Cause,** read and not traced. A burst stores an incomplete pin set, which the client withdraws within 0.3 s or when it is closed. After SIGTERM the JVM ends with the shutdown hook, before the main thread has closed the client.
The set then holds all new garbage until `content.lease.timeout`.

**Not fixed.** The hook should call `Leases.awaitRequests`. That can wait in an outage, and there was no time to test it.

**Test.** None. The window is a fixed 0.3 s of a separate process.
