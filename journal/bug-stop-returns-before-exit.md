# A role that was started right after its stop stayed down

**Found by** the lead, in one run of `SparePoolIT` on a busy machine. `replace-instances` waited for five minutes, and the invoker's record and log showed no second start.

**Cause.** A stop took a process with one thread and no command for exited. That is also true while its last thread frees its memory. A start omits only zombies, so it found the process running and did nothing.
A process with 1 GiB of memory was still found after 5 of 5 such stops, and after none with the fix.

**Fix.** The stop uses the start's test for a zombie.

**Test.** `ProcessesTest.stopReturnsOnlyWhenTheNextStartFindsNoProcess` fails without the fix. It stops a real process through a handle that shows no command and delays the exit by five polls.
