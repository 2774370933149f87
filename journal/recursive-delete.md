# A recursive delete without a subtree lock

**Problem.** An ordinary user may delete a tree only if every directory in it permits that. 0.1.0 checked by visiting them all, 16 at a time, while a barrier stopped every operation below the top.
Deleting 150,000 directories blocked their readers for 4 to 7 s, and when many workers deleted one tree, none finished within 60 s.

| Option | Verdict |
|---|---|
| Check only the top directory, or check during reclamation | Rejected: it changes the permission rule, or the atomicity |
| A faster visit under the barrier | Rejected: the stall still grows with the tree |
| Short barriers in rounds | Rejected: readers still wait, and a write between two rounds is not seen |
| A watch at each visited directory's owner | Rejected: state for every directory, which a takeover loses, and a second visit to collect it |
| Any write below the top aborts the delete | Rejected: one steady writer would starve it |
| A count of foreign directories in every ancestor | Rejected: a foreign `mkdir` would write all its ancestors, and so would its removal |
| **A flag that only ever needs clearing, and for other trees a visit to which writers announce changes** | Chosen |

Nearly every deleted tree is the user's own, and the flag decides that case from one entry. It is cleared from the top down *before* the write that makes it untrue, so a crash in between only costs a later visit.
An ancestor pays for that once.

Writers need no registry to learn of a visit. The watch id is in the top entry, which each of them resolves anyway, and changing it invalidates their copies.

Three parts exist only for rare interleavings, which `models/removal.pml` and `RecursiveDeleteRaceScenarioTest` cover:

- An announcement counts only under the id that it got. Otherwise a slow writer could act after its directory's second visit.
- A visit reads directories at different times, so an obstacle that it finds may never have been in the tree together with its path. A denial needs one read of the whole path.
- Writers that would prolong the check wait for a part of each round. Without that, a steady writer could keep it from ending. The wait grows by 2 ms a round, so the bound of 100 ms holds for 35 rounds.

## Measurements

On an 8-core AMD EPYC virtual machine with 4 instances, one delete of 150,000 own directories, while 100 workers read below them at 1,000 per second. The commits alternated.

| | 7fcc23b | 2e86f16 |
|---|---|---|
| The delete, ms | 3,850; 4,981; 7,078 (the longest read) | 23; 17; 35 |
| Worst-window read p99, ms | 3,736; 4,882; 6,980 | 40; 14; 33 |

On four such machines with TLS: three with a store node, a coordinator and two instances each, and one for the clients. A cached stat took 2 to 4 ms. Others read (1,000/s) and wrote (200/s) below the top. One run each.

| Tree | Deleting clients | Longest delete | Longest stat meanwhile | Longest create or mkdir |
|---|---|---|---|---|
| Own, 5 million files in 500,000 directories | 1 | 13 ms | 9 ms | 10 ms |
| The same | 1,000, with their own sockets | 46 ms | 36 ms | 32 ms |
| The same | 1,000, sharing connections | 62 ms | 36 ms | 29 ms |
| The same | 1,000 that first have to connect, from one JVM | 554 ms; the one that succeeded took 78 ms | 79 ms | 93 ms |
| 150,000 directories, all foreign | 1 | 3.2 s | 72 ms | **115 ms** |
| The same | 1,000 | 5.0 s | 63 ms | **131 ms** |

In the last two rows the longest mkdir before the delete took 28 and 82 ms, and the p99 during it was 92 and 88 ms. These writers create directories of the deleting user, which no round holds.
They compete with the visit, which reads 30,000 to 50,000 directories a second.

## Left as it is

- Directories that 0.1.0 created have no flag, so their trees are visited. Setting it would need a migration that reads the whole namespace.
- A flag is not set again when the foreign directory is removed.

## A mistake

The test of a delete among steady writers requires more than five successes of each writer. That number depends on how soon the delete ends, and an unrelated change once broke it.
It was replaced by a check that nothing but the delete ended each writer. The independent review found that weaker, so the test now has both. The lowest count is six.
