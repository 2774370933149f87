# One recursive delete halted every owner of a partition

**Found by** the namenode's tester and the tester of access control, with `reclamation-commit-crashes-every-namenode` and `reclamation-of-large-entries-crashes-namenodes`.

**Symptom.** After a delete of some hundred files with 60 KB rows, each owner exited on a commit of 15 MB, also after a restart.

**Cause.** A reclamation removed 128 entries per commit whatever their size, and writes each row twice. The store rejects over 12 MiB, the namenode halts, and the record is durable.

**Fix.** A commit removes about 512 KiB of rows, inodes and inline subtrees included. Any write set over 8 MiB is refused before it is decided. The reclaimer halves a batch of remote links that is refused so. A page of garbage ends at 1 MiB.

**Alternatives and mistakes.** The refusal alone would leave stored reclamations unfinished for ever.

**Test.** `CommitSizeScenarioTest`, for which the simulated store got the real limit, failed before the fix. The scripts pass on a real cluster.
