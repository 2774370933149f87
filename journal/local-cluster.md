# The local cluster and the demo

## Ending only our own processes

`cluster down` runs in another process than `up`, perhaps days later, and pids are reused. Matching by name
would hit other clusters. So each process has a record of its pid, start time and command line, and is
signalled only if all three match. Invokers are paused before the list is made, so that no namenode can
start in between.

Wrong guess: that every record in an invoker's directory is a namenode. The AOT training process has one
too, which a test caught by comparing the records with `spate status`.

## The demo on two cores

**Problem.** The demo runs about a dozen JVMs. On two cores it gave right answers, but fell behind a load of only
500 operations/s and stayed behind.

Single runs of `taskset -c A,B bin/spate demo` on an AMD EPYC whose cores were shared with other work (load
average near 70 on 32 cores). Trust the order, not the digits.

| Configuration | Read p50 | Worst-window read p99 | User CPU | Server CPU per operation |
|---|---|---|---|---|
| As `cluster up` | 16 s | 34 s | 161 s | 5.1 ms |
| Without the optimizing compiler | 3.9 s | 18 s | 117 s | 3.7 ms |
| Also a 750 ms lease, 1 shard, 256 partitions and a tenth of the setup | 2.3 ms | 0.72 s | 92 s | 3.4 ms |

The last four changes were not measured apart. The longer lease is the visible price: the worst window is the
kill or the freeze, which now stalls for up to 750 ms. `cluster up` keeps the default lease and compiler, because it
is used for measurements. Test clusters drop the optimizing compiler and keep the lease.

An idle cluster with two namenodes used 0.4 of a core: 0.12 in the coordinators' event loops, 0.07 in the
namenodes', 0.05 in the store's and 0.05 in the collector.

The first demo began with nine or ten instances, because the setup runs at full speed and the autoscaler
followed it. The fleet is now held at its minimum until the quiet phase has begun.
