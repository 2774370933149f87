# The JDK can miscompile a read in a user's JVM (open)

**Found by** a test of the mount, [once](mount-page-cache.md): a live `ByteBuffer` was null in `FileView.readFully`. That matches JDK-8385993, in C2's `ReduceAllocationMerges`.
It has [never been reproduced](leads-clients.md). Spate's own processes disable the optimization, but a library cannot.

| Option | Result |
|---|---|
| Set the flag at run time | It is not writable |
| Write code to which the optimization does not apply | Not possible, see below |
| A compiler directive that keeps C2 from the client | Not built. No directive has this flag. Excluding methods also needs one for all of the program's own methods, against inlining, and covers neither the JDK's classes nor a shared Netty |
| Repeat a read after a `NullPointerException` | Not built. It runs the same compiled code, and would hide real defects |

**Where the optimization applies.** Two JVMs of 25.0.3, with and without the flag, each checked 600,000 reads into three kinds of buffer and ran 20,000 stats, under `-XX:+LogCompilation`. All answers were right.
No `ByteBuffer` was eliminated in only one of them. The allocations that only the JVM with the optimization eliminated included `Long.valueOf` below `ExtentMap.findNext`, `Duration.ofMillis` in the client's core, and one in the JDK's `ZipFile`.
The first two merge a cached object with a new one inside the JDK. So any boxing can be such a merge, and which ones C2 reduces depends on the program's profile.

**Test.** `CompilerOptionsTest` is an expected failure until a JDK lets a library set the flag. No test shows the miscompilation itself.
