# Deterministic simulation

## Problem

The protocols fail, if at all, in interleavings that a real cluster meets once in days and cannot replay.

## Options

| Option | Outcome |
|---|---|
| Invariants asserted inside the namenode | Not built: they would share its misunderstandings. |
| Linearizability of the clients' history against an independent model | Chosen. With the final store appended as listings, the same search also checks durability. |
| Knossos or Porcupine as the search | Not tried: Clojure and Go. The search is 150 lines; the model is the work either way. |
| The real Raft store inside the simulator | Not possible: JRaft and RocksDB have their own threads and clocks. The simulated store is instead as weak as `MetadataStore` allows. |
| A thread per process, to freeze in mid-step | Not needed: a clock read runs the rest of the simulation nested inside itself. |

A read that fits the current state is linearized at once, without branching, so only mutations cost search.
A seed takes about 65 ms of CPU time (2,500 seeds in 164 s, before imported directories were added).

## Bugs found

None was a linearizability violation or lost data. Rates are from the run that first showed each.

| Rate | Symptom | Cause | Fix |
|---|---|---|---|
| 28 of 321 seeds | Unreachable row | A commit appends child change times last, so one overwrote its removal by reclamation in the same commit. | The removal cancels it. |
| 3 of 12 traced stalls | `OVERLOADED` forever | A full store read queue threw inside a retry, and the refusal was stored as its outcome. | Refusals are never stored. |
| 9 of 12 traced stalls | No progress with a tiny cache | The owner evicted a path's first sharer records before the sharer had fetched its last. | Records live at least 500 ms, within 1 MiB over the bound. |
| 14 of 20,000 | A storm of emptiness checks | An abandoned request for an intent and its successor have equal priority, and wounded each other. Every wake-up renewed their timeouts. | A wounded request fails; the source asks again. |
| 2 of 20,000 | Deadlock under overload | Instances full of client requests refused each other's fetches. | A third of the bound is reserved for peers. |
| 1 of about 200 | No progress of a rename | The path memo, just added, pinned no directory, so the two paths evicted each other. | A task that has missed the cache walks its paths. |
| 2 of 20,000 | A client never sends again | It had the last routing table of a crashed assigner, newer than any server's. | The assigner publishes when a client is ahead of it. |
| 1 of about 43,000 | Two renames never end | The wounded one returned within 12 ms and invalidated the ancestor before the winner had the rest of its path. | The back-off doubles from the third wound. |

Reading the path memo for that fix showed that a task could memoize a path through its own barrier lock. No seed hit it; it is closed too.

## Wrong guesses

- One stall was the simulator's: a process that crashed while frozen in its constructor went on to take its successor's address.
- One search reached its bound: overlapping nested freezes had kept the faults going for 200 s, and left over 50 unknown outcomes.
  The faults now end by an event.
- The first zombie scenario used the production client. That closes its link to an instance that leaves the routing
  table, so the zombie never saw the request. The scenario now has its own connection.
- The model lacked the permission check of `mtime_now`, and reported 13 false violations in 750 seeds.
- When the reply with a child change time gained the directory's attributes, the model ignored them. A client then knew an id
  that the model did not: one false violation in 69,000 seeds. The model now checks them.
  The same happened when `ALREADY_EXISTS` gained attributes, at seed 5,712.

## Spin

The lease model first had 3 renewals, and passed without the second round of an expulsion. That did not make the round
redundant: the counterexample needs 4 renewals, to discover a restarted coordinator, enroll it and renew through it.
With 4 renewals the model has 2.2 million states for one restart, which `models/check` runs, and 17.2 million for two, which also passes.
The takeover model passes with 4 epochs and 3 writes too (5.6 million states).

## Not covered

Real store faults, handoff snapshots and sharer tables past their size limits, the admission queue past 256 requests per
iteration, and blob garbage records. Progress is checked after the load stops, so starvation under endless load is not.
A one-off run without faults, of 1.36 million operations, had none slower than 100 ms plus 150 message and store delays, so timeouts hide no lost wake-up there.

## Two routing tables with one version

A second long run, on later code, failed at seed 15,628 with no progress. An assigner published a table, crashed, restarted
without having seen that table, and published a different one under the same version. A namenode applied the next deltas to the
wrong base, and two namenodes forwarded one partition to each other for good. No answer was wrong. A version now includes an offset that is
specific to the coordinator process. The offset comes from the clock and not from the seeded generator, so the seed replays the same faults, and it passes.
With that fix, at e9138fa, seeds 1 to 100,005 pass. After the changes of [takeover.md](takeover.md), at 2336d6b, seeds 1 to 100,000 pass: 66.7 million operations.

## A successor that outlived its table

Seed 11,468 at 2c143f8 made no progress. An owner handed a partition to an instance with a newer table; that instance and all coordinators then exited.
No newer table was ever published, so the old owner forwarded to the dead successor for good. It now forgets a successor after 3 s, and the same fault sequence recovers.

## 100,000 seeds with stopped clocks, links and locks

Runs of 10,000 to 20,000 seeds had passed after each change. 100,000 on a24bd52, which took 4 minutes on 64 cores, had 20 failures.

| Seeds | Failure | Cause | Fix |
|---:|---|---|---|
| 3 | A stale answer | After a takeover a sharer fetched again from the paused owner; see [paused-machines.md](paused-machines.md) | b319407 |
| 14 | No progress | A lock request read more sessions at once than may be pending, and so was refused on every attempt | 3d36e62 |
| 2 | No progress | No instance was active, and the draining ones filled the process limit; see [autoscaler.md](autoscaler.md) | 76d5f39 |
| 1 | No progress | The simulator's second assigner survived a time repair | cfc373b |

The next 100,000, on b4ec543, had one: a client kept a routing table from the future after a time repair (seed 25,630). It was first reported as a wrong answer, because a stalled run was checked without masking the repaired times.
70e7d2d fixes it, and passed seeds 1 to 100,000. 3d36e62 and 70e7d2d have no directed test; each was checked against its failing seeds.

Each kind of failure occurred in 1 to 14 seeds of 100,000, so rarer ones may remain.
