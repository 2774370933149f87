# The tasks workload

## Problem

A site's workers are ordinary programs, so they reach Spate through a mount. Every built-in workload used the Java client, and had no contents.
A trial showed what that hid: a mount sent 8 requests for each system call, and ran a workflow at about half of CephFS's rate.
The work on the mount needed a workload that is checked, has an open loop, and runs unchanged on another file system.

## What makes the calls

| Option | Result |
|---|---|
| The existing workloads on threads that use `java.nio.file` (`MountTarget` in af1979db) | Rejected. They have no contents, one JDK method makes several system calls, and a JVM cannot change its user. |
| A JVM for each worker | Not built: hundreds of JVMs would compete with the servers for memory and cores. |
| A shell script for each task | Not built: it cannot time single calls, and the `exec` of each tool would dominate. |
| A Python process for each worker, which runs all its tasks itself | 0.65 ms of CPU time a task, on tmpfs and one core. Rejected, see below. |
| The same, with a `fork` for each task | 2.5 ms. Chosen. |

A function of Python's `os` is one system call, except `listdir`, and its monotonic clock is the JVM's. So the workers only return timestamps,
and the JVM keeps the schedule, the histograms, the faults and the report that the other workloads use.

The `fork` is three quarters of the generator's cost: about 570 copy-on-write faults a task. Disabling Python's collector did not change that. It stays, because a mount does work for each new process,
such as reading its groups and its ancestors from `/proc`. Long-lived workers would hide that work, which only Spate has.

With 32 workers on 4 cores of a busy machine, the generator ran 996 tasks a second on tmpfs and 577 on the local disk, of 142 calls each. The JVM used 0.18 ms a task.
CephFS ran about 10 a second on the same cores.

## The shape

The steps follow the [recordings](real-traffic.md) of Cromwell, Snakemake and Python. These choices could have favoured a cache, and were made against it:

- The engine and the task are on different mounts, as a head node and a compute node are. Scripts, outputs, logs and the listing are always read by the mount that did not write them.
- The engine looks up the marker and the work directory before they exist, and keeps reading a log that the other mount appends to. The next task looks up the deleted directory.
  Negative entries, sizes and pages must therefore be invalidated in every task.
- A third of the tasks hard-link their inputs, as Cromwell does. That changes the link count of the hottest files.
- Sizes are log-uniform up to 128 KiB, so about half of the outputs are over 4 KiB.

It differs from real tasks in these ways: it computes nothing, an import reads 8 modules on average where NumPy reads over 100, no log has several concurrent writers,
and a worker has one task at a time. The polling interval doubles, so that a slow file system does not raise its calls a second with polls.

## The checks

Contents are slices of a seeded pool, so a check is one comparison of bytes. The task tells the engine through a pipe that the marker's rename has returned, and only then closes `stdout`.
A lookup that starts after that and finds no marker is stale. A marker that the engine sees, by a poll or after the notification, must have all of `stdout` behind it.
The engine's read races with the close. Making the task wait for the read would catch every early marker, but would also make every task read a file that is open for writing elsewhere, which real tasks rarely do.

`TaskRunTest` replaces functions of `os` to flip a bit, to keep a negative entry, and to withhold the writes to `stdout`. Each counts as wrong in every task.

## Counting

- An arrival is a task. Its wait for a worker is added to each of its calls, so that a backlog shows in the calls' p99.
- An unfinished task counts as the calls of an average one. As a single call it would be 0.7% of a task's samples, and a p99 would miss it.
- The first version divided all completed tasks by the time until the last one ended. The last 32 tasks end together, so CephFS showed 10.7 a second where it started 9.8.
  The rate now counts the tasks that end within the profile.
- `requests_per_operation` added up one rate for each second, the last partial second included as a whole one. A load report that arrived in those few milliseconds counted many times. That second is now weighted by its length.

## A report after a backlog

Generators with a backlog wrote no report on separate machines. `series.py` killed them 2.5 s after its SIGTERM, and each busy worker's kill had searched all of `/proc` for its children:
200 searches of 400 processes each. One search now serves all workers, and the script waits up to 15 s for the report. A worker that exits no longer costs the report either; its task is unfinished.
