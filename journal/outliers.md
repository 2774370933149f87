# Slow machines

Figures are worst-window p99 in ms, reads / writes, on 4-core virtual machines. Each is one run. The large rig has 40 machines for namenodes and a peak of 250,000 ops/s; the small one has 10 and 62,500.

## Problem

The default `pipeline` burst gave 1,851 / 2,064, and 1,679 / 1,991 without a fault. Four of 40 machines caused most of the slow seconds. The assigner needed 5 s to reduce
such an instance to a tenth of a share, and then gave it work again.

The cause is CPU steal. `/proc/stat` showed 0 to 0.8 of 4 cores stolen on most machines, and episodes of 1.5 to 3 cores for some seconds on a few. In one, the renewal delay went from 10 to 100 ms
within 100 ms, and the admission queue reached 300 ms a second later, at a loop CPU time of 0.5.

**Limit.** An instance of 34 has 3% of the load, so it may be slow for 3 s of a 10 s window before it sets the p99, or about 1 s if its peers' operations count. Detection cannot be faster than a few
renewals, 150 to 300 ms.

## Signal

| Option | Verdict |
|---|---|
| Loop CPU time | 0.49 at 2,200 ops/s and 0.53 at 6,400; unchanged by steal |
| Lateness of a timer | 0.2 to 1.5 ms on healthy machines; it omits the network stack |
| Mean of ten renewal delays, and the admission delay in the load report | Built first. It needed 0.8 s for a sudden episode |
| **Renewal delay plus admission delay, in every renewal** | Chosen. It adds no packet |

In the traces of two bursts, a run of renewals above 40 ms was followed by an admission queue of over 50 ms in 112 of 284 cases for one renewal, 46 of 84 for two, 26 of 37 for three and 67 of 74 for more.
So one sample counts for nothing, and three or four eject.

## What failed

| Observation | Cause | Change |
|---|---|---|
| 34 fixed instances: 995 / 909 | Ejected instances returned with a full share, and replacements started on the same hosts | Gradual readmission; hosts are avoided, and ranked by steal |
| 24 fixed instances: 63 ejections and a collapse. 16 collapsed too | At 10,000 ops/s an instance is near its limit, so each ejection overloaded the successors | Eject only with headroom; otherwise reduce the share to 60% |
| A step to the peak in 5 s: 3,031 / 2,982, with 14 ejections in 2.2 s | The first owners were compared with idle newcomers | The threshold grows with the square of the relative load |
| In that run, three instances shared one host and lapsed | Steal counted twice in a host's rank | It counts once, and not for spreading spares |
| One second of 688 / 770 | A spare took a full share on a slow host | A fifth first, and all within 2 s |
| `snakemake`: 9,830 / 9,830 | One partition had 37,000 ops/s. Its owner was ejected, and so was each successor, 0.4 s later, before a report showed its new load | The relative load also comes from the assignment |
| `spark-v1`: 9,568 / 9,503 | Three instances were activated on one slow host, and one kept 319 partitions for 10 s at a fifth of the median rate. Milder ejections had probably used up the headroom | Such an instance needs no headroom |
| A saturated fleet of four ran on three | One missing instance was probably always allowed | A saturated fleet ejects none for delay |

The changes from the step onwards have not been timed by themselves, and the last three not at all.

## Result

On one machine, with four instances at 4,000 ops/s, one process was stopped for 80 of every 100 ms. It was ejected after 0.45 s. That second's p99 was 93 / 197, and the next one's 1.3 / 7.8, against 1.5 / 7.5 before.
`SlowInstanceScenarioTest` checks the same. Of 500 random simulations, the ejections for delay were 15, and those for lapses or isolation 724.

With the first two changes, the default burst on the large rig gave 103 / 163 for `pipeline` and 83 / 111 for `cromwell`. That build also had warm spares, affinity, cheaper takeovers and a new store, and ran on other machines.
The gain of ejection by itself was not isolated.
