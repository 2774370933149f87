# The load generator and the HDFS comparison

The generator must offer 250,000 dependent operations per second from 40,000 workers, on the machine that also runs the cluster, and must not hide a stall.

## Workers

Workers are state machines on the client's own event loops, so no operation crosses a thread. That costs 6 to 8 µs per stat and 14 to 22 µs per
`pipeline` operation, client library included. The HDFS target needs a virtual thread per blocking call and costs 230 to 340 µs.

An arrival can go to any idle worker, or to the workers in turn. The first lets load flow around a stalled worker, so a stall counts once. We chose the second, which
is stricter and is what a trace does: the operations scheduled behind the stalled one count too.

A task is a shuffled list with exact counts, not independent draws, so the achieved mix is within 0.1 percentage points. First tasks have random lengths; otherwise
all workers would publish and delete at the same time.

## Setup in file order

Sorting setup lines by depth would break renames and deletes. One lock per path and shared locks on its ancestors would do, but for `mkdirs`, which may create any ancestor:
locking them all exclusively serializes a trace that alternates `mkdirs` and `create`. After one `mkdirs` through a path, that directory exists or cannot be made, so only the
first needs it exclusively. A property test runs random sequences in random allowed orders against the sequential results.

Shards of a replay cannot divide the setup by worker, because lines depend on each other across workers. Nor can each run all of it and ignore `ALREADY_EXISTS`: a slow shard would
recreate files that a fast one has already deleted. So one shard runs it, elected by an exclusive create.

Two shards with heaps of 600 MiB loaded 320,000 setup lines in 6.5 s and replayed 1.2 million lines at 188,000 per second, against three cold instances on a busy machine.

## Mistakes

- The round trip was timed from another thread and read 0.4 to 1.9 ms where the echo probe read 0.12 ms. It is now timed on the event loop. It still reads high on a cluster that has just started.
- A replay's first timed lines waited for connections and class loading. It now warms up with reads, at a rate too low to grow the fleet.
- An empty trace passed with no wrong answer. It is now an error.

## Slow generators

Some runs of the standard burst had most of their tail on one to three generator machines. We suspected the single thread, the collector or the compiler, and read each thread's CPU time.
Three 4-core generators offered 21,000 operations/s each to ten instances; one run per row.

| Threads | Packets per second, in / out | Cores: the loops | Their wait for a core | The network tunnel | The machine | Own delay, p99 | Worst-window p99 |
|---|---|---|---|---|---|---|---|
| 1 | 8,300 / 8,200 | 0.55 to 0.65 | 0.14 | 0.95 | 1.7 | 1.4 to 2.3 ms | 44 / 85 ms |
| 3 | 17,600 / 21,600 | 0.92 to 1.02 | 0.78 | 1.2 | 2.3 | 2.3 to 4.2 ms | 38 / 69 ms |

**More threads do not help.** Each has its own connections, so the packets double and the generator's own delay grows. The last column is decided by the faults. The collector took 0.1 cores at the peak,
and the compiler 0.24 at the start of the rise and 0.01 at its end. The loop used 0.5 cores at half the rate too, because spare time goes into smaller batches.

**The slow generators are those with CPU steal**, so a series now records it. The 12 generators of one `cromwell` burst, whose merged figure was 45 ms:

| Generators | Mean steal at the peak, cores | Busy cores | Own delay, p99 | Worst-window read p99 |
|---|---|---|---|---|
| Ten | 0.01 to 0.25 | 1.6 to 2.0 | 1.0 to 3.6 ms | 29 to 32 ms |
| One | 0.46 | 1.8 | 7.3 ms | 43 ms |
| One | 1.19 | 1.7 | 19 ms | 104 ms |

The slowest does no more work than the others, and was the slowest of the following `pipeline` burst too, with 48 ms against a median of 32. The earlier runs with delays of 25 to 80 ms recorded no steal, so their cause is inferred.
A pause of a client [no longer starts its timeouts](client-failure-detection.md); what that gains on such a machine was not measured.

## A saturated generator

A cached stat takes a generator 4 to 5 µs, and its profile is flat: the codec 12%, paths 9%, hints 8%, sockets 7%, the answer's attributes 5%, clocks 5%.
Under ZGC a profiler attributed another 19% to `ClientCore.removeCall`, which has 1% under the parallel collector at no better rate. The call map was therefore left alone.

Hints are now found by their path's checksum in a set-associative table, and the request's envelope builder is reused. In four alternating pairs on a busy machine, that gave 4.9, 4.9, 5.2 and 5.1 µs
against 4.5, 4.8, 5.5 and 5.8: no measurable gain. The table stays because it stores no paths, and holds twice as many hints in less memory.

More threads do not reach 1.25 times release 0.1 either. Alternately on 32 cores, with `THREAD_COUNT=10 DURATION=5s JIT_WARMUP=16s bench/single-machine.sh stat`:

| | 7fcc23b | ecf77e05 |
|---|---|---|
| Operations/s | 1,285k, 1,705k, 1,733k | 1,310k, 1,513k, 1,782k |
| Read p99, ms | 61, 38, 36 | 25, 20, 12 |
| The generator's cores | 8.9, 9.2, 9.4 | 7.7, 7.8, 8.2 |
| Core-seconds that the host withheld | 55, 11, 5 | 73, 30, 2 |

The ratio of the medians is 0.89, and that of the quietest runs 1.03. The new generator is no longer saturated there; what limits it then was not found.

## Tuning HDFS

`pipeline` on 32 cores; CPU time is that of the NameNode and the JournalNodes.

| Setup | Operations/s | CPU per operation |
|---|---|---|
| Unpinned, 512 workers, 10 s of warm-up, lightly loaded machine | 14.0k | 252 µs |
| 4 cores, 1,024 workers, 35 s of warm-up, busy machine | 17.0k | 82 µs |
| 8 cores, 4,096 workers, the same | 13.9k | 83 µs |
| 6 cores, 1,024 workers, 28 s of warm-up, quiet machine | 19.8k, 21.4k, 22.5k | 145, 133, 128 µs |
| 4 cores, generator on other cores, 2,048 workers, quiet machine | 20.8k, 16.7k, 16.8k | 125, 157, 155 µs |

The script uses 6 cores. HDFS needs less CPU time on a busy machine, probably because its threads then wake no idle cores (see [roofline.md](roofline.md)), so only figures from one run compare.
An earlier throw-away program with the same shares of operations reached 28–30k/s at about 100 µs; we did not find out why this generator gets less.
