# A starved fleet kept moving its partitions, and stayed collapsed

**Found by** the check of 100 instances on 32 cores, on a machine that lost 11 to 16% of its CPU time to its host. 453971e3 collapsed there too.

**How it showed.** Under 1,000 to 10,000 operations/s the rate fell to between 30 and 1,000/s for a minute and more. No answer was wrong. One run had 303 ejections; another had 150 lapses in each 10 s.

**Cause.** Two loops. Event loops that wait for a core look idle, so the assigner saw headroom and ejected whichever instance was the slowest. And each lapse moved partitions twice, with a message to every instance for each takeover, which caused further lapses.

**Fix.** No instance is ejected for its delay while the median delay exceeds 10 ms. Once a quarter of the instances have returned from a brief silence within 10 s, a silent instance keeps its partitions for 1 s.

**Cost.** During those 10 s, an instance that really is frozen stalls its partitions for 1 s instead of 0.25 s.

**Tests.** `FleetTest.briefSilencesThatManyInstancesShareMoveNoPartitions` and `fleetWhoseMedianInstanceIsDelayedEjectsNoneForItsDelay`, seen failing before. [cost-of-fixes.md](cost-of-fixes.md) has runs on a machine with steady CPU time, where the cold start had 13 to 30 ejections instead of 64 to 130.

**Rerun on starved cores.** 13 instances, all other roles, the generator and one busy loop shared four cores, under `bench run pipeline --directories 300 --files 4 --profile 100-1250:25s,1250:25s`.

| | 453971e3, one run | 96a2aa2b, three runs |
|---|---|---|
| Operations/s | 87 | 843, 617, 566 |
| Unfinished, of 48,000 | 38,374 | 0 |
| Silences | 1,836 | 16, 16, 17 |
| Ejections | 768 | 6, 0, 1 |

No answer was wrong. With 24 instances and two busy loops, the generator's set-up missed its deadline of 60 s in both runs of 96a2aa2b, with 17 and 27 ejections. 453971e3 reached no measurement either, with 1,285.
Whether more than the lack of CPU time caused that is not known.
