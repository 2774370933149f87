# The commits of a task

**Problem.** A task is about 45 serial commits, each a round trip and more at the site. A temporary trace in the namenodes counted a task's requests by kind.

| Mutations of a task | One task at a time, 1 a second | 8 workers on each mount | Needed |
|---|--:|--:|---|
| Creates, and the log's open | 7 | 7 | Yes: each is durable when it returns |
| Publications and writers' ends | 11 | 16.5 | One for each `close`, and one for each line of `stdout` that a change follows. The rest are [deferred closes](two-commits-per-file.md#an-empty-file), for which no caller waits |
| Directories, links, renames, the mode | 9 | 9 | Yes |
| Deletes | 11 | 11 | Yes |
| Pins | 9.1 | 1.0 | Only one for each burst of opens |

The first column's publications are from a run at 2 tasks a second. So only the pins can go without answering a call before its commit.

## Pins

A busy mount is always in a [burst](contents-reclamation.md) of opens, which costs nothing, so the benchmarks never showed them. At the site's rate each task and each engine starts a new one,
with four serial commits and one in the background.

| Option | Verdict |
|---|---|
| A mount's burst ends after 1 s without an open, instead of 150 ms | Not built. It would remove nearly all, but a purge would free nothing for up to 2 s after any reads. |
| **A mount's burst that follows a long one is covered at its first open** | Chosen. 9.1 → 5.0 pins for a task, of which about half are in the background. One run each, at the same time. |

A wrong prediction holds back collection for 0.3 s, or until `content.lease.timeout` if the mount is killed just then.
