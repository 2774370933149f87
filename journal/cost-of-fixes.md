# What the correctness fixes cost

453971e3 and 0f502905 ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, each time on a new `spate cluster up --instances 11`:

    spate bench run pipeline --warmup 20s --duration 8s
    spate bench run pipeline --profile 3000:3s,3000-100000:20s,100000:20s --fault-interval 10s

| Three runs each | 453971e3 | 0f502905 |
|---|---|---|
| Saturated, thousand operations/s | 147, 353, 357 | 188, 297, 302 |
| Burst, read p50, ms | 0.59, 0.37, 0.41 | 2.10, 2.06, 2.11 |
| Burst, write p50, ms | 5.7, 4.6, 4.8 | 7.0, 6.9, 6.9 |
| Burst, worst-window read p99, ms | 65, 10, 11 | 111, 20, 22 |
| Burst, worst-window write p99, ms | 104, 25, 27 | 158, 40, 46 |
| Burst, coordinators' CPU per operation, µs | 6, 6, 6 | 63, 63, 64 |

No run had a wrong or unfinished operation. The first pair was slow for both; the host withheld 315 core-seconds from its first run.
The fixes were not timed separately. The coordinators' time points to the renewal that every request now waits for. Nothing was tuned.

## 100 instances

453971e3 and 60ab63ec ran alternately on the same kind of machine, with the default lease of 250 ms:

    spate cluster up --instances 100 --set invoker.capacity=150 --set 'instance.jvm.options=-XX:+UseSerialGC -Xmn16m -XX:TieredStopAtLevel=1'
    spate bench run pipeline --profile 100-2000:25s,2000:5s       # cold
    spate bench run pipeline --profile 2000-10000:10s,10000:30s

| Three runs each | 453971e3 | 60ab63ec |
|---|---|---|
| Lapsed leases until the end of the cold run, with its setup | 563, 374, 245 | 227, 458, 161 |
| Ejections until then | 130, 92, 64 | 30, 13, 16 |
| Lapsed leases in the second run | 3, 0, 0 | 1, 1, 1 |
| Its worst-window read p99, ms | 2.9, 3.0, 2.9 | 4.9, 7.9, 4.6 |
| Its worst-window write p99, ms | 15, 14, 15 | 23, 25, 22 |
| Its coordinators' CPU per operation, µs | 168, 157, 158 | 570, 552, 588 |

No operation was wrong or unfinished. The three coordinators used about 5 cores together. The cause of the one lapse in each run is not known.
