# Why the ported features showed no gain

## Problem

Most server features of af1979db had been ported, yet the one-machine series had 254 µs per operation and 251,000 operations/s, against that commit's 175 and 395,000. The two had never run side by side.

## The comparison

af1979db and 95b295bc alternated on a 32-core machine whose host withheld under 3 core-seconds per run. Each run had a new default cluster, and 15 s after `cluster up`:

    spate bench run pipeline --workers 40000 --profile 3000:3s,3000-100000:16s,100000:10s --fault-interval 10s
    spate bench run pipeline --warmup 8s --duration 8s

CPU time is from each thread's `schedstat`, and packets are from `ss`. Each column is one run. No operation was wrong or unfinished.

| | af1979db, no AOT cache | af1979db | 95b295bc, no AOT cache | 95b295bc | That with `coordinator.query.rate=2500` | That with 13 fixed instances, one shard and `transport.send.pace.local` |
|---|---|---|---|---|---|---|
| Burst: worst-window p99, ms | 232 / 299 | 307 / 242 | 197 / 201 | 59 / 90 | 52 / 87 | 15 / 34 |
| Its p50, ms | 0.53 / 4.9 | 0.42 / 4.5 | 1.25 / 7.8 | 0.64 / 5.2 | 1.36 / 7.1 | 1.52 / 9.0 |
| Its reported CPU per operation, µs | 229 | 195 | 297 | 274 | 252 | 162 |
| Its last 5 s, µs: namenodes' loops | 74 | 71 | 89 | 76 | 70 | 69 |
| Their compilers; collectors | 26; 6 | 14; 5 | 36; 7 | 3; 5 | 4; 6 | 16; 4 |
| Coordinators; store; generator's loops | 4; 24; 37 | 3; 23; 37 | 20; 25; 41 | 18; 22; 43 | 9; 23; 41 | 9; 17; 38 |
| Packets per operation: clients; coordinators; peers; store | 1.48; 0.02; 0.13; 0.36 | 1.51; 0.02; 0.13; 0.34 | 1.27; 0.86; 0.14; 0.23 | 1.53; 0.98; 0.14; 0.23 | 1.58; 0.28; 0.14; 0.20 | 1.23; 0.27; 0.14; 0.11 |
| Saturated, thousand operations/s | 376 | 434 | 286 | 382 | 380 | 358 |
| Its µs: loops; compilers; coordinators; store; generator's loops | 35; 11; 1; 13; 10 | 32; 4; 1; 11; 10 | 41; 17; 3; 14; 14 | 35; 3; 2; 12; 12 | 35; 2; 2; 12; 12 | 31; 2; 2; 15; 11 |

## Causes

**The wrong guess was that the port had lost something on the request path.** At the peak the servers need 124 µs per operation, and af1979db's 116.

- **Training was half of the reported CPU time.** It is not limited to a build's first cluster. Ten instances trained until 20 s after the start, and only then seven spares, until 40 s. The load began at 29 s.
  The last column has one spare. [spare-pool.md](spare-pool.md#a-shorter-training) has the change.
- **Horizon queries are a third of the packets**, and cost 15 µs in the coordinators and about 5 in the loops. They are the price of the guarantee for paused machines. A quarter of the rate saves 15 µs, doubles a read's p50 and adds 2 ms to a write.
- **At saturation the machine is full.** All processes need 65 µs instead of 58, and the rate falls in proportion. 550,000 operations/s needs about 50, generator included.
  A loop's profile has no method above 2%, and 8% of its samples were still in the first compiler's code after 1.3 million operations.
- **A build's first cluster has no training**, and was still compiling on five cores 80 s after its start. That is unchanged. `cluster up` could wait for the AOT cache, but that takes 25 s here and minutes on a busy machine.

af1979db's worst window was not better on this machine: each freeze slowed it for four seconds.
