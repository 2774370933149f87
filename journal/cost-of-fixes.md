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
