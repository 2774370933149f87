# The latency of a serial mutation

**Problem.** With a cache, a mount's time is its mutations, and programs such as `tar` send them one after another. The floor is 0.6 ms: three round trips and an `fdatasync`. A rename through the Java client took 1.1 ms with compiled code.

## The timeline

The system calls of one fast rename, from `perf`, on four shared cores with partly compiled code. Times are in µs.

| Step | Wake-ups in series | Time |
|---|---|---|
| Caller, the client's loop, the namenode | 2 | 85 |
| The first query of two coordinators | 2 | 185 |
| The decision, the second query's packets, the commit's packet | 1 | 145 |
| The leader appends and sends | 1 | 150 |
| A follower's loop and log thread, until `fdatasync` | 1 | 95 |
| `fdatasync`, beside those of two other replicas on the same disk | 2 | 390 |
| The log thread, the follower's loop, the leader | 2 | 135 |
| The leader's reply, the namenode, the client's loop, the caller | 3 | 270 |

A lone request meets no timer and no pacer. No step is large: each is a wake-up and 20 to 80 µs of code that runs with cold caches.
In a bare loop, an append took 187 µs alone and 244 beside two others. `O_DIRECT` with `O_DSYNC` saved 33.

## What each handoff could gain

Temporary switches gave these figures. Some are unsafe, and only bound a gain.
Sixteen policies alternated every 0.3 s in one cluster of eight instances, on 32 cores that ran nothing else. Each caller renamed a file in its own directory. Cells have three runs, or their median.

| Policy | One caller: p50, µs | 32 callers: thousands per second | Their store CPU, µs | 80 callers | Their store CPU |
|---|---|---|---|---|---|
| Unchanged | 1,152, 1,060, 1,071 | 14.3 | 230 | 25.2 | 80 |
| The commit's packet before the second query's | 977, 1,100, 1,029 | 14.5 | 228 | 25.6 | 83 |
| The leader sends before it wakes its log thread | 1,106, 1,211, 1,087 | 13.9 | 238 | 24.9 | 87 |
| Followers sync on their loop: two handoffs fewer | 1,106, 1,109, 1,018 | 10.1 | 195 | 23.8 | 75 |
| The caller runs on the client's loop: two handoffs fewer | 1,097, 1,056, 1,067 | | | | |
| No second query (unsafe) | 995, 1,224, 1,075 | 14.3 | 228 | 26.6 | 83 |
| No first query (unsafe) | 918, 1,005, 996 | 15.1 | 198 | 26.0 | 77 |
| The leader syncs at its next tick | 1,104, 1,214, 1,115 | 13.2 | 204 | 24.2 | 76 |
| One follower gets entries at the next tick | 1,039, 1,058, 953 | 13.7 | 188 | 25.3 | 72 |
| One sync for all shards of a node (unsafe imitation) | 1,151, 1,133, 1,068 | 13.8 | 191 | 25.8 | 75 |
| No `ProposalPacer` | 1,088, 1,209, 1,092 | 14.6 | 263 | 30.3 | 137 |
| That, with one entry in flight | 1,038, 1,177, 1,115 | 14.2 | 219 | 29.6 | 113 |
| No `FlushScheduler` rounds | 1,079, 1,154, 1,066 | 14.2 | 234 | 25.5 | 77 |
| **Every loop polls for 0.7 ms before it sleeps** | 584, 620, 581 | 18.3 | 246 | 29.6 | 137 |

**The guess that single handoffs matter was wrong again.** Sending from the caller's thread, replying from the log thread and an asynchronous log are each bounded by a row that is within the noise, so none was built.
Only polling gains, and more than its wake-ups explain. Probably a sleeping virtual CPU also loses its host core, and with it its caches. An [earlier trial](store-latency.md#a-lightly-loaded-store) found no gain; this one yields the core between polls.

## Polling only for a serial caller

Polling everywhere took 4.4 ms of CPU time for each serial rename instead of 1.6, and doubled that of 32 or 80 callers. It would also cost an idle cluster a window for each heartbeat.

| Who polls | Verdict |
|---|---|
| A loop whose recent sleeps were short | That is every loop in a burst |
| A loop with low utilization | A serial caller and a burst give a namenode about as many wake-ups |
| A server with one pending operation | So has every server under light random load, where nobody waits for the gain |
| **The loops that a serial caller's messages reach** | Chosen. The client sees the series, and `BusyPoller` passes its mark along for six hops |

A client that is only invalidated never polls. A loop that loses its core for over 1 ms sleeps normally for twenty times as long, so polling takes only idle cores.

One cluster of two instances on four shared cores, with a client that marked its requests or did not, alternately. These are all three pairs; the third lost 38 and 44% of its CPU time to the host.

| Serial renames | p10, µs | p50, µs | The servers' CPU time for each, ms |
|---|---|---|---|
| `transport.poll.window=0ms` | 711, 810, 9,694 | 889, 1,197, 18,738 | 1.3, 2.8, 16.3 |
| **Polling** | 424, 508, 722 | 639, 759, 1,338 | 2.1, 2.9, 6.3 |

In two earlier pairs with colder code and busier cores, and in two beside four busy loops, neither was consistently faster. The burst's generator does not mark its requests. This final rule was not timed with compiled code on a quiet machine.

## The pacers, and one log for a node

The same cluster under `pipeline` at 60,000 operations/s, with eight more callers whose renames were timed. The last five rows delay each packet by 1 ms, and treat all peers as remote. Cells are medians of three runs.

| Policy | Rename p50, ms | Store, cores | TCP segments per second |
|---|---|---|---|
| **Unchanged** | 3.6 | 2.35 | 271,000 |
| One sync for all shards of a node | 3.7 | 2.41 | 271,000 |
| One follower gets entries at the next tick | 3.7 | 1.99 | 271,000 |
| No `ProposalPacer`, one entry in flight | 2.7 | 3.22 | 274,000 |
| A spacing of 50 µs per write instead of 150 | 2.6 | 3.87 | 277,000 |
| One commit in flight instead of eight | 5.1 | 2.12 | 271,000 |
| **Delayed, unchanged** | 15.8 | 1.95 | 216,000 |
| No `CommitPacer` | 15.5 | 2.14 | 211,000 |
| No `ProposalPacer` | 13.2 | 3.83 | 218,000 |
| One commit in flight | 16.1 | 1.86 | 212,000 |
| No `FlushScheduler` rounds | 15.8 | 1.76 | 285,000 |

The timed callers were closed loops, which lock to the 2 ms between a busy node's entries. That exaggerates the cost of `ProposalPacer`, and can hide up to 2 ms of the others'.

- **One log for all shards stays unbuilt.** Its shared sync saves a sixth of the store's CPU time at 32 callers, nothing in a burst, and no latency. The shards of a busy node already propose together.
- `ProposalPacer` stays: without it the store needs 37 to 96% more CPU time. It costs 80 callers a sixth of their rate.
- Eight commits in flight stay.
- `CommitPacer` neither cost nor saved anything measurable with eight instances. It stays, because it was made for [35 instances that saturate a node's network](store-sizing.md), which one machine cannot imitate. Its gain is still unproven.
- A delayed follower saves 15% of the store's CPU time, but every stall of the other follower would reach the clients.

## Cold code

**The targets of 0.8 ms for a mount's rename and 1.7 ms for a create of 4 KiB are missed on a new cluster**, where compilation outweighs everything above.
A new leased mount started right after `cluster up` with its default fleet, on 32 cores. The servers had used 170 to 220 CPU seconds by its first call, and the namenodes had their AOT cache.
The vCPUs waited 29 to 200 s per run for the host. Cells are medians in ms; a timeout cut off the runs of the last row.

| | Creates 1 to 300 | 301 to 1,000 | Renames, after 2,750 commits | Creates, after 5,250 | The mount's CPU time until it is ready, s |
|---|---|---|---|---|---|
| Without polling | 20, 20, 19 | 10.5, 12.2, 12.3 | 3.4, 3.7, 3.6 | 7.2, 6.0, 5.9 | 5 to 6 |
| **Polling** | 29, 16, 21 | 15.5, 8.6, 12.6 | 3.8, 3.1, 5.0 | 4.9, 5.7, 7.9 | 5 to 6 |
| The mount at `CompileThresholdScaling=0.1` | 18, 14, 14 | 10.5, 8.1, 6.8 | 3.7, 3.4, 2.5 | 6.3, 2.9, 5.1 | 22 to 24 |
| Every process at 0.1 | 11, 13 | 5.7, 6.9 | 1.9 | 4.2 | 19 to 22 |

Such calls are too slow for polling to start. The lower thresholds gain about a third on the first thousand creates, but quadruple a mount's CPU time at its start, and add 65 to 95% to the servers'. They were not adopted.
An AOT cache recorded from a real mount loads, but its runs were cut off too, so its gain is unknown. Recording one for users would need `/dev/fuse` and a private cluster on each installation.

A compiled Java client renamed a file on new clusters of four instances, which idled side by side. Cells are medians of three runs.

| Servers | Renames 1 to 200, ms | 201 to 1,000 | 2,001 on | CPU seconds before the first |
|---|---|---|---|---|
| Without the namenodes' AOT cache | 4.3 | 2.9 | 2.2 | 87 |
| **With it** | 3.6 | 2.4 | 2.0 | 85 |
| That, with all thresholds at 0.1 | 2.9 | 2.1 | 1.8 | 168 |
| That, with only C2's thresholds at about 0.13 | 3.6 | 2.3 | 1.7 | 128 |
| C1 only | 3.9 | 3.0 | 2.6 | 56 |

The training, and with it that cache, had none of a mount's requests. `TrainingMount` adds grants, invalidations, handles, acting users and small files. Its gain was not measured alone.

## A warm mount

One run for each row, on 32 quiet cores with an `fdatasync` of 0.18 ms, through a leased mount. Cells are medians in ms. The second row has the deferred close's first version.

| Before the calls | Open, read, close | Create 4 KiB | `mkdir -p` of 5 levels | Rename | Empty file |
|---|--:|--:|--:|--:|--:|
| Nothing, on 2 instances | 0.68 | 10.9 | 28.7 | 3.3 | 3.1 |
| Nothing, on the default fleet after its training | 0.62 | 12.6 | 39.8 | 4.2 | 5.1 |
| 30 s of `tasks`, on the default fleet | 0.21 | 2.6 | 10.4 | 1.2 | 1.35 |
| That, and three rounds of these calls | 0.22 | 2.9 | 9.7 | 1.15 | 1.5 |
| 30 s of `tasks` on a build's first cluster, which lost 68 core-seconds to the host | 0.28 | 5.5 | 16.5 | 1.7 | 1.7 |

So compilation costs a factor of 2 to 4 at first, but **warm code misses the targets too**. `compare-mounts.py` runs `tasks` first, which can be enough to reach that plateau.
There a mutation takes 0.9 to 1.45 ms inside its callback, a miss 0.6 to 0.75 ms, a cached `LOOKUP` or `GETATTR` 20 to 45 µs, and an `OPEN` 80 to 100 µs.
`mkdir -p` is five mutations, one request for the new group's time, and 20 cached requests. A `stat` after another mount's create is two misses in series: the directory's time, and the name.
A CPU profile of the request threads was flat; reading the caller's groups from `/proc` took 8%.

Three new mounts created 450 files side by side, once, on four overloaded cores. Only the ratios of their CPU seconds mean anything.

| The mount's JVM | Request threads and event loop | Compilers |
|---|--:|--:|
| **Default** | 10.4 | 6.4 |
| An AOT cache recorded from a real mount, of 52 MB | 7.2 | 7.8 |
| C1 after 20 calls instead of 200, and method handles customized after 10 | 8.3 | 6.4 |

Neither was adopted, because a comparison of latencies on a quiet machine timed out. The cache also needs a training with a real mount, since JDK 25 writes a recording only at exit.
