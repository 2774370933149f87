# A role that was started right after its stop stayed down

**Found by** the lead, in one run of `SparePoolIT` on a busy machine. `replace-instances` waited for five minutes, and the invoker's record and log showed no second start.

**Cause,** read in the code. A stop took a process with one thread and no command for exited. That is also true while its last thread frees its memory. A start omits only zombies, so it found the process running and did nothing.

**Fix.** The stop uses the start's test for a zombie.

**Test.** `SparePoolIT`, which meets that window only by chance. No deterministic test exists.
