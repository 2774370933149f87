# The cost of mkdirs

**Problem.** At the peak of a burst, `mkdirs` had a p50 of 47 ms, over twice that of other writes. It is 3% of `pipeline`'s writes, so it sets their p99.
A task's first directory starts a [group](affinity.md), so its entry and its children are in two partitions. That took a commit, one to three fetches and another commit, in sequence.

## Options

Latencies are from the simulator, as in [path prefetches](path-prefetch.md#with-groups), where any other write takes 5.0 ms.

| Option | `mkdirs` p50 | Peer messages per `pipeline` operation | Outcome |
|---|---|---|---|
| Two requests | 12.6 ms | 0.148 | |
| **The first request tells the second one's owner to fetch the path** | 10.4 ms | 0.144, with fewer guesses | Chosen. Only the two commits remain |
| The last level starts the group, and the levels above it stay in the parent's partition | 5.1 ms | 0.121 | Built in the commit "Start the group of a mkdirs at its last level", and removed |
| The client sends both requests at once | | | Not built. The second can find the directory absent, and the first must then invalidate that copy |
| The first entry lists the other levels, which their owner creates on first use | | | Not built. Every read, removal and check of a directory could then have to write, with a confirmation (L8) |

The single commit is the fastest, but it misplaces a directory that is first made as an ancestor. Spark makes each output directory that way, so all tables of a warehouse would be in one partition.
It is safe only if such a directory moves when it gets a second name. That needs a transaction over three partitions, with departures for handles and announcements to recursive deletes, and was not built.

On separate machines, `mkdirs` now has a p50 of 26.8 ms where a create has 13.0 ms.

## Throughput

11 instances on 32 cores, three alternating runs of `bench/single-machine.sh`, with 300,000 operations of `deep-trees`. **Both goals are missed by both designs.**

| Operations per second, and server CPU | Goal | Two commits | One commit |
|---|---|---|---|
| `mkdirs` of three levels | 200,000 | 44,000, 32,000 and 58,000; 325 to 580 µs | 115,000, 101,000 and 140,000; 174 to 238 µs |
| `deep-trees` | 100,000 | 36,000, 45,000 and 45,000; 432 to 529 µs | 26,000, 38,000 and 47,000; 446 to 836 µs |

With 26 cores for the servers, the goals leave 130 and 260 µs per operation. Namenodes use 60 to 80% of the servers' time with two commits. In profiles of two instances, the garbage collector took 30% of a namenode's
time in `mkdirs` and 61% in `deep-trees`: each new directory stays cached, as about 640 bytes of small objects, and nothing in these workloads deletes it. The event loop's profile is flat. [The heap](#the-heap) continues from here.

The early fetch does not change the saturated rate measurably. Three instances on a busy machine gave 21,700 to 24,300 per second with it and 18,300 to 28,000 without, in three alternating runs.

## The heap

**The cache's bound did not hold.** After `mkdirs` and `deep-trees`, an instance with a 256 MiB cache had 435 MB live, with 716,000 parsed directory entries for 281,000 cached directories.
The path memo was bounded only by its 131,072 slots, and each path kept all its entries on the heap after their eviction. Parsed attributes were charged to a directory that could be in another partition.
With paths of 200 levels and a 32 MiB cache, 274 MB stayed live; now 48 MB do, the JVM's own objects included.
A single instance was replaced during `deep-trees` in each of three runs. In the one whose logs were kept it had missed its renewals repeatedly. No later build was replaced.

The table is from `deep-trees` on one instance with a full cache: 300,000 operations after as many for warm-up. The builds ran side by side on a busy machine, twice. Each row includes those above it.

| Change | Namenode, µs per operation | Its collector | Live objects |
|---|---|---|---|
| Before; includes the replacements | 234, 234 | | |
| Paths and parsed attributes are charged to their entry's directory, and freed with the entry | 163, 149 | 86, 78 | 3.7 million |
| Parsed attributes are kept only from the second parse on | 150, 134 | 76, 71 | 4.2 million, with 42% more directories |
| A directory of one entry has no tree node, and shares a constant coverage: 4 objects per level instead of 9 | 105, 96 | 41, 36 | 2.5 million |

- **No child change time is stored for a level that is created together with its child.** A missing row already stood for the creation time. That nearly halves the rows of `deep-trees`,
  and took the store from 219 to 157 µs in one such pair of runs. The owner caches the absence, so reading the time needs no store read. `MakeDirectoriesScenarioTest` covers eviction and takeover.
- The link from an entry to its path costs 8 bytes per entry. A cached file takes 130 bytes instead of 122, and 169 instead of 154 in directories of 20.
- At 12,000 `mkdirs` per second on two instances, the table's changes took the collector from 60 to 41 µs. The event loop stayed at 145 µs.
- Keeping parsed attributes only from the seventh parse on left almost none on the heap, but gave 40 µs against 41: more directories filled the space. It was dropped.
- Sharer records were not the fault. They are bounded, and their estimate is close.

Alternating runs on 32 cores that ran nothing else, with 900,000 operations of `deep-trees`. The longer trace includes less compilation than the one above, so compare only within this table.

```sh
DURATION=5s WARMUP=5s JIT_WARMUP=18s bench/single-machine.sh 'pipeline|mkdirs|trace-deep-trees'
```

| Operations per second, and server CPU | Goal | Before (95cc3fa) | After |
|---|---|---|---|
| `deep-trees` | 100,000 | 49k, 58k, 63k; 420, 349, 337 µs | 73k, 72k, 74k; 264, 265, 259 µs |
| `mkdirs` of three levels | 200,000 | 47k, 63k, 63k; 363, 259, 260 µs | 66k, 60k, 68k; 276, 260, 267 µs |
| `pipeline` | | 301k, 407k, 402k | 414k, 400k, 401k |

**Both goals are still missed, and `mkdirs` gained nothing measurable.** The host withheld CPU time during the first run of the old build.

## What is left

One run of each on 11 instances, on a shared machine, at about 65,000 operations/s. The figures are from the threads' CPU times.

| µs per operation | `mkdirs` | `deep-trees` |
|---|---|---|
| Namenodes' event loops | 145 | 140 |
| Their collectors | 57 | 22 |
| Their compilers | 11 | 22 |
| The store, three replicas | 109 | 102 |
| The goal's budget for all of these, on 26 cores | 130 | 260 |

- **The event loops are the limit**: the busiest uses 0.9 cores in both workloads. The collector runs beside them, which is why less of it did not speed up `mkdirs`. The goals need 50 and 100 µs in 11 loops.
  A profile before the changes was flat. Path walks were about a fifth of a loop, and socket calls an eighth.
- Neither the generator nor the closed loop is: no generator thread exceeds 0.42 cores, and 4,000 workers instead of 1,000 give `deep-trees` the same rate.
- **The roofline of `mkdirs` with two commits is below its goal.** A single `mkdir` saturates at 278,000 per second, so two allow 139,000 before any peer message.
  The prefetch and the fetch add three messages, and the measured total is 3.1 to 4.2. The rest is probably the eviction of sharer records.
  Reaching 200,000 needs one commit, and even that design measured only 101,000 to 140,000.
- A task of `deep-trees` is three operations with three commits, so its roofline would be about 280,000 per second if levels were free. It has 15.5 levels on average.
  Subtracting three plain writes and a stat from its CPU time leaves about 44 µs per level: a row on three replicas, a cached directory and a walk.

## Splitting the parent

A subdirectory of a [fragment](fragments.md) stays in that fragment, so its `mkdirs` already takes one commit and no peer message, and clients can predict its partition.
But 1,000 parents with 60 new subdirectories a second each never reached the 500 names a second that a split needed. A directory is now also split once 500 groups have started in it within 16 s.

The alternative was to let subdirectories stay in an unsplit parent's partition while their siblings are being deleted. It was rejected on paper: 100 tasks a second of 1,000 operations each would all run in one partition.

Alternately on 32 cores that ran nothing else, with 11 instances. Each cluster ran the three workloads in this order. The host withheld 215 and 98 core-seconds from the first pair.
The later build also reuses a split directory's row with its filter, and has the [store's new spacing and compile thresholds](store-latency.md#a-lightly-loaded-store), which a saturated store does not notice.

| Operations per second; peer messages per operation | Before | After |
|---|---|---|
| `random --seed 15869` | 116k, 134k, 122k; 1.58, 1.57, 1.34 | 125k, 132k, 137k; 1.60, 1.33, 1.17 |
| `pipeline` | 344k, 393k, 353k; 0.13 | 356k, 392k, 414k; 0.12 to 0.15 |
| `mkdirs` of three levels | 41k, 59k, 60k; 3.06, 2.75, 3.00 | 94k, 152k, 137k; 0.81, 0.04, 0.18 |

**`mkdirs` gains 2.3 times and still misses its goal.** The other two gains are within the noise. The price is that such a directory's listing asks 65 partitions for ever,
and that a loop of 500 quick `mkdir` calls in one directory now causes that. `deep-trees` was not repeated.
