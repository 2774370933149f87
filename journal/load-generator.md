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
