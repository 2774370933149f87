# A new mount's compilers

**Problem.** New mounts used 5 of a machine's 8 cores at 17 tasks a second, and [a mount compiles for minutes](many-clients.md) at the site's rate.

Each row of a round is a pair of new mounts under `tasks`. The pairs of a round ran at the same time, with the servers, on five overloaded cores of a busy virtual machine.
Cells are the pair's CPU time for a task in ms, from the mounts' start. They are several times those of a quiet machine, so compare only within a round. Each is one run.

## The first minute, at 2 or 3 tasks a second

| Round | Options | All | Request threads | C1 | C2 |
|---|---|--:|--:|--:|--:|
| 1 | Default | 655 | 229 | 44 | 203 |
| 1 | C1 only | 404 | 243 | 6 | |
| 2 | C1 only | 459 | 254 | 12 | |
| 2 | C1 only, `CompileThresholdScaling=0.1` | 413 | 224 | 2 | |
| 2 | The store's inlining limits | 643 | 264 | 62 | 139 |
| 2 | C2's thresholds 20 times higher | 710 | 408 | 62 | 19 |
| 3 | C1 only at 0.1, with a profiler attached for 20 s | 475 | 244 | 5 | |
| 3 | C1 only at 0.1, with an AOT cache | 406 | 216 | 2 | |
| 3 | The inlining limits and an AOT cache | 546 | 210 | 49 | 107 |
| 3 | C2 only for AES and SHA, by a compiler directive | 495 | 244 | 86 | 14 |
| 4 | Default | 682 | 232 | 53 | 209 |
| 4 | **The inlining limits** | 568 | 235 | 54 | 116 |
| 4 | Lower limits: 4, 50, 500, and no type profiles of arguments | 541 | 237 | 53 | 88 |
| 4 | Those, less inlining in C1, and no escape analysis | 538 | 240 | 44 | 89 |

Rounds 2 and 3, and C1 in round 1, had the serial collector. The cache was recorded from a real mount of round 1.

## The next minutes, in a closed loop

| Seconds | 0 to 45 | 45 to 90 | 90 to 135 | 135 to 180 | Tasks in all |
|---|--:|--:|--:|--:|--:|
| C2 only for AES and SHA | 374 | 245 | 234 | 223 | 796 |
| **The inlining limits**, with one C2 thread | 553 | 229 | 170 | 147 | 917 |

## The choice

**The guess that C1 alone suits a mount was wrong.** It saves 40% in the first minute, but C2 has repaid its work after about 500 tasks, which are five minutes at the site, and a mount runs for months.
Without C2 there are no AES and SHA instructions either. `SPATE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1` remains right for a mount that lives for a minute and moves little data.

- **The inlining limits** save 17% of the first minute. The lower ones save 4% more, but their warm code was not measured.
- **Delaying C2 is the worst option**, because profiled C1 code takes 1.7 times as long as plain C1 code.
- **An AOT cache** saved about 15%, which is 4 s of CPU time once in a mount's life, and a third of the time to start. Recording one on a compute node needs a private cluster and a mount, which would cost more than that.
  Recording the real mount costs nothing measurable, but JDK 25 writes the recording at exit, so a machine's first mount would gain nothing. It was not built.
- **The upcalls and proxies are not the cost.** A profile of C1 code was flat: the largest parts were the caller's identity with 8%, and interface dispatch with 6%.
