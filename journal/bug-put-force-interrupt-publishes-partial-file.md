# Ctrl-C on a pipe into `put -f` published the partial input

Found by the clients' tester. It did so in 30 of 30 trials.

**Cause.** The producer's death is an end of file, which arrives before the JVM runs its shutdown hooks.

**Fix.** `PipeInput` waits at the end of anything but a regular file, and fails if the JVM is then shutting down. Java delivers signals on
other threads and has no barrier for them, so a JVM whose signal threads alone are starved for 0.4 s can still publish.

**Cost.** 0.4 s for each `put` from a pipe.

**Test.** `ContentReclamationIT.keepsOldFileWhenSignalFollowsEndOfPipe` failed before the fix and passed after it. On the real system,
`put-force-interrupt-publishes-partial-file` passed 3 of 3 runs.
