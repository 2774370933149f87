# Transactions in the namenode

**Problem.** In 0.1.0 an operation was a subclass of `Task` that reached the cache, the locks and the commit log through `Driver` and `Instance`. It wrote as it went, so each
operation had to do all its checks and all its suspensions before its first write, and nothing enforced that. Only a rename could span partitions, with an intent of exactly one entry.
Hard links need an entry and a count in two partitions. An operation could be tested only in a simulated cluster.

| Option | Verdict |
|---|---|
| Keep writing in place, with an undo log | Rejected: other operations of the partition run between two runs, and would see the partial write |
| A virtual thread per operation that blocks on a miss | Rejected: what it read before blocking may be stale afterwards, so it needs validation or locks. A run that starts again needs neither |
| A second two-phase commit for links | Rejected: the recovery rules are the hardest part, and would exist twice |
| Send the other partition a finished write set | Rejected: the sender would have to share the rows that it computes it from, and the write would then invalidate the sender's own copies |
| **A buffered write set, and steps that run where their rows are** | Chosen |

An operation is now a function of a `Transaction`. Its `WriteSet` is applied by one function, after the run has completed, or is stored as an intent.
A step is an operation too, so the participant has no code for any particular one. `OperationRulesTest` runs operations against a namespace in a map, and `ModuleBoundaryTest` fixes the direction of the packages.

Ownership and intents were sets of booleans and nullable fields. Each is now an enum with a table of legal transitions.

The simulator was the gate: 10,000 seeds passed on fac8d96. [speed.md](speed.md) has the cost.

## Wire version 2

A request had one field for each argument of any operation, so a server could not tell an absent argument from a default one. `OK` was 0, so an empty reply meant success, and an empty resolution meant abort.

| Option | Verdict |
|---|---|
| Accept both versions for a release | Rejected: every operation would have two decoders, for a protocol that the manual never offered |
| Renumber all statuses | Rejected: stored outcomes hold them |
| **A `oneof` per operation; `OK` moves to 15, and 0 is no status** | Chosen. A stored outcome without a status is read as `OK`, in one place |

The stored row and the reply were one message, `Attributes`, and each reply had to clear the fields that clients must not see. They are now `EntryRow` and `Attributes`, with the same field numbers, so stored rows are unchanged.
