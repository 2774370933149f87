# Roofline

What each operation must cost under this design, and what it costs. All figures are from 32-core AMD EPYC virtual machines over
loopback without TLS, on 2027-01-08. "Quiet" means that the machine ran nothing else, though its host had other tenants. "Busy" means
a load average near 80, where only CPU time per operation means much. `bench/single-machine.sh` produces the rows.

## Units

| Unit | Measured | Source |
|---|---|---|
| A request and its reply, batched 16 deep | 1.4 µs of server CPU; 726–740k/s | `bench probe echo --depth 16`, quiet |
| The same unbatched, with one `read` and one `send` | 12–16 µs; 64–86k/s | `bench probe echo`, quiet |
| Round trip between idle cores | 0.11–0.13 ms, and 52–58 µs of CPU | `bench probe echo --connections 1`, quiet |
| Round trip on a busy machine | 0.024 ms, and 13 µs of CPU | the same, busy |
| fsync of a 4 KiB append | 0.25–0.35 ms | `bench probe fsync`, quiet |

System calls cost ten times as much as decoding and encoding a message, and waking an idle core four times as much again.
Batching therefore decides CPU time. We also assume, without measuring, 0.1 µs per path component (one cache miss) and 1 µs per row and replica in the store.

## Floors

Counts follow from the protocol; bytes are estimates. A commit is one call from the namenode to the leader, two from the leader to the followers, and three
fsyncs: two round trips (RT) and one fsync (F) in sequence. Under load the calls to the followers and the fsyncs are shared by a whole batch.
A call costs each server that takes part 1.4 µs batched, or two system calls unbatched. A write stores its entry, its outcome and its directory's child change time.

| Operation | Messages, unbatched | Server system calls, unbatched | In sequence | Rows | Bytes on the wire | CPU floor, batched |
|---|---|---|---|---|---|---|
| Cached stat, 5 names | 2 | 2 | 1 RT | 0 | 150 | 2 µs |
| Cached list, 20 entries | 2 | 2 | 1 RT | 0 | 1,400 | 2.5 µs |
| Create | 8 | 14, and 3 fsyncs | 3 RT + F | 3 | 850 | 17 µs |
| First create in a new directory with k uncached ancestors | 8 + 2k | 14 + 4k, and 3 fsyncs | (3 + k) RT + F | 3 | 850 + 130k | 17 + 3k µs |
| `mkdirs` of three new levels | at least 34 | at least 58, and 9 fsyncs | at least 14 RT + 3 F | 9 | 3,300 | 64 µs |
| Rename across partitions | 18, and up to 12 deferred | 34, and 6 fsyncs | 6 RT + 2 F | 9 | 2,500 | 50 µs |

With those floors, `pipeline` needs about 9 µs per operation when every link is batched. A client with its own socket adds about 12 µs, and its relay 3 to 25 µs more.

## Against the floors

Quiet, commit f7e16f8, three runs each, alternating with HDFS and the probes.

| | Runs | Reference |
|---|---|---|
| `pipeline`, 11 instances, operations/s | 253k, 244k, 337k | HDFS: 19.8k, 21.4k, 22.5k |
| `pipeline`, server CPU per operation | 70, 69, 56 µs (namenodes 41, 41, 34; store 27, 27, 21) | HDFS: 145, 133, 128 µs; floor 9 µs |
| Stat on one instance, pipelined | 360k, 278k, 399k/s | echo: 726k, 735k, 740k/s |
| Stat on one instance, 64 separate clients | 79k, 65k, 64k/s | echo: 86k, 79k, 64k/s |
| One client, stat p50 | 0.143, 0.148, 0.149 ms | echo: 0.123, 0.112, 0.128 ms |
| One client, create p50 | 1.47, 1.59, 2.06 ms | 3 RT + F = 0.67 ms |

The single-instance rows ran for 3 s after 2 to 8 s of warm-up, so the store's write path was probably not fully compiled.

Commit fbcaac8, on a host that kept the machine's cores waiting for 407, 121 and 48 core-seconds in the three runs, against 52, 27 and 88 above.
The results follow that wait, so they do not show whether this commit is slower.

| | Operations/s | CPU per operation |
|---|---|---|
| `pipeline` | 98k, 177k, 256k | 127, 98, 70 µs |
| Directory renames across directories | 41k, 76k, 85k | 344, 237, 234 µs |
| Creates in one directory | 56k, 65k, 87k | 68, 60, 42 µs |
| Stat in one directory of a million files | 109k, 170k, 178k | 26, 18, 17 µs |

## Every operation, in the first version that ran

Busy, three instances, one run of 5 s each. Server CPU per operation:

| Operation | 1,000 directories | One directory | Other shapes |
|---|---|---|---|
| stat | 5.0 µs | 3.4 µs | missing name 5.0; depth 2: 3.5; depth 20: 5.7; one file 3.4 |
| list of 20 | 6.3 | 3.7 | |
| create | 82 (store 60) | 61 | depth 20: 82 |
| mkdir | 84 | 70 | `mkdirs` of three levels: 684 |
| rename | 66 | 47 | across directories: file 224, directory 260 |
| setattr | 49 | | one file 25 |
| create and delete in turn | 62 | | |
| `pipeline`, `write-heavy`, `spotify` | 96, 129, 19 | | |

- **A directory larger than its share of the cache collapsed**, to 13 stats per second, and creates in it timed out from about 485,000 entries.
  The series showed exactly 25 store reads per second, which is 200,000 / 8,192. The read budget was divided by owned partitions, and the balancer leaves the owner
  of a hot partition little else. The budget is now divided equally among instances.
- **A store node** spent 39% of its CPU time inserting into RocksDB's skip list, 18% flushing, 11% on the log and 8% on the network. It now buffers mutations per partition.
- **A namenode** spent 18% in G1, 9% in the compiler, 9% finding each path component's directory and 7% comparing names in tree maps. It now memoizes paths and runs on ZGC.

## What was left at f7e16f8

[speed.md](speed.md) continues from here.

1. `pipeline` is 6 to 8 times its floor.
2. Renames across partitions are 4% of `pipeline`'s operations, and at 234 µs each about a seventh of its CPU time.
3. `mkdirs` was 11 times its floor. It probes upward and then creates downward, one client call at a time.
4. One directory's creates are limited by one event loop; the namenode spends at least 17 µs on each.
5. An unloaded create takes 2 to 3 times its floor, while the store nodes use about two cores.
