# Details of the load generators

These are the details behind the manual's pages on [benchmarking](../docs/benchmarking.md) and [fault injection](../docs/chaos.md), as of release 0.2.

After SIGINT or SIGTERM, a load or a replay waits up to a second for the operations that are due, counts the rest of those as unfinished, resumes frozen instances
and writes its report with `conditions.interrupted`. A built-in workload that is still in its setup has no report.

## Workloads

| Workload | Operations |
|---|---|
| `pipeline` | Each worker repeats a task of 100 operations: it makes a directory 6 to 10 levels deep, reads shared inputs, polls for another worker's marker file, creates, lists and renames files, publishes a directory by renaming it, and deletes the rest. 50% stat, 15% list, 20% create, 8% rename (half across directories), 3% mkdir and mkdirs, 2% setattr, 2% delete. |
| `write-heavy` | The same task with fewer reads: 62.5% writes. |
| `spotify` | The mix published with HopsFS: 85.73% stat and open, 9.01% list, 2.7% create, 1.3% rename, 0.75% delete, 0.49% setattr, 0.02% mkdir. |
| `spark-v1`, `spark-v2` | A Spark task under each version of `FileOutputCommitter`, 21 and 19 operations. It writes a file in an attempt directory and commits it by rename into directories that its whole job shares. Three operations read a directory's times, one of them those of the shared output directory. |
| `cromwell` | A shard of a scatter, 128 operations. It builds a private tree of scripts, logs and outputs, nearly all with an absent lookup before the create. It hard-links its four outputs, and one input that its whole scatter shares. About 60% stat. |
| `snakemake` | A job of 45 operations. It writes an output and a log, and creates, renames and deletes records in two flat directories that its whole workflow shares. 67% stat. |
| `python` | The start of a process that imports NumPy, 593 reads. All processes of an environment read the same paths. |
| `archival` | 90% of the operations stat and list the shared files, or cold entries. The rest read in four trees of `--directories` directories with `--files` files each. Four workers each rename one tree and delete it recursively, 10, 15, 20 and 25 s after their first operation. |
| `random` | A task whose length, mix, depths, name lengths and shared directories are drawn from `--seed`. Each seed is another shape. |
| `tasks` | Processes that run a workflow engine's tasks [through mounts](#tasks-through-mounts), on any file system. |
| `stat`, `stat-missing`, `list`, `setattr` | On the shared files and directories. |
| `create`, `mkdir`, `mkdirs` | New entries in the shared directories. `mkdirs` makes three levels. |
| `rename`, `rename-across`, `rename-directory` | Each worker moves a file within its directory, a file across directories, or a directory across directories. |
| `delete` | Deletes the shared files. When none is left, it creates each file that it deletes. |

The five engine workloads follow [recordings](real-traffic.md) of the engines. In them and in `random`, each task draws one of `--directories` jobs.

The report has the mix that was achieved. Workers check statuses, ids, types, modes and the names in listings. A poll
must find a marker whose creation was acknowledged, and must not find one that was never sent.

| Shape | Options |
|---|---|
| Default | 1,000 shared directories of 20 files at depth 4; 16 for an engine, and 1 to 1,000 for `random`. The choice is uniform for `archival` and single operations, and otherwise Zipf with exponent 0.99 |
| One hot directory, or one hot file | `--directories 1`, or `--directories 1 --files 1` |
| A huge directory | `--directories 1 --files 1000000` |
| Deep paths | `--depth 20` |
| A mount's lookup of every ancestor and its times | `--path-walk`, with `cromwell`, `snakemake` or `python` |
| Very large renames and deletes | `archival --directories 150000` |
| Cold entries | `spate import --synthetic SPEC /archive`, then `--cold-fraction 0.1 --cold-namespace SPEC` |
| The files of an earlier run | `--root PATH --skip-setup`, except with `archival` |

## Load

With `--rate` or `--profile` the load is open loop. Starts follow a Poisson process and go to the workers in turn. Latency counts from the scheduled
start, so it includes retries and the wait for the worker's previous operation. Without a rate, each of `--workers` runs as fast as it can.
The first 5 seconds (`--warmup`) are not measured.

A profile is a list of `RATE:DURATION` and `RATE-RATE:DURATION`. The number of active workers follows the rate.

| Option | Effect |
|---|---|
| `--clients shared` | The default. The workers of a generator thread share a session that connects to every owner. |
| `--clients separate` | Each worker has a light session with its own two sockets, opened when it arrives and closed when it leaves. The open file limit bounds the workers of one process. |
| `--clients nodes` | Every 40 workers share a client with its own connections, as on a compute node. It starts when its first worker arrives, and caches as a mount would by `client.cache.mode`. |
| `--fault-interval 10s` | Kills an instance, or freezes one for 20 s, in turn. `bench replay` has it too. |
| `--faults kill_all` | Replaces those two faults by a list of `kill`, `freeze` and `kill_all`, which kills every instance that has partitions. |
| `--probe-rate 20` | Adds one session with little traffic and reports it in `conditions.probe_session`. It shows whether overload hurts other users. |
| `--timeout 1m` | An operation that has no answer by then is unfinished, and its latency is infinite. |
| `--threads N` | Raise it if `conditions.generator_delay_p99_ms`, the generator's own share of the latency, is high. Growth of its heap also causes that; it starts with 1.6% of the memory, and `SPATE_JAVA_OPTIONS=-Xms4g` sets more. |

### Several machines

Give every generator the same options, which describe the whole load, and its own `--shard I/N`. Shards may be numbered from 0 or from 1.
The start time must leave room for the setup and the warm-up, and the machines' clocks must agree. A generator fails without sending load if another has not finished its setup when the warm-up is due.

Merging adds histograms, so the percentiles are those of the whole load. `conditions.shards` has each generator's own worst-window p99.

### A series of bursts

Single runs on shared machines differ widely, so compare builds or settings in alternating runs. `bench/series.py` needs Python 3.11.4 or later and [a series file](../docs/benchmarking.md#a-series-of-bursts).

Each run starts new coordinators and namenodes. They have `start_seconds` (25) to start, and then see the profile's first rate for `warmup_seconds` (20). An operation
that has no answer `drain_seconds` (6) after the profile's end is unfinished. `merge` prints a table, and writes a report with the round trip probe for each run.
Beside it, `RUN.md` shows for each segment of the profile where the time went: the output of `spate bench phases`, and what each role's machines did.
If one generator's p99 is far above the median, and it has steal, the tail is that machine's.

| Key | Effect |
|---|---|
| `keep_fleet = true` | The run leaves its fleet to the next one |
| `chaos = "storm --duration 20s"` | Starts that [scenario](../docs/chaos.md) with the warm-up, and writes `chaos.json` beside the last generator's log |
| `store_faults = [{ second = 40, signal = "STOP", store_index = 0, duration_seconds = 5 }]` | Freezes the first store node for 5 s. With `"KILL"`, it restarts after that time |
| `client_settings = ["client.cache.mode=leased"]` | For the generators and their mounts |
| `mounts = 5` | For `tasks`: each generator starts that many shared mounts for the run, which needs root. Files over 4 KiB need a `content.directory` in `client_settings` |
| `mount_faults = [{ second = 40, signal = "STOP", generator_index = 1, mount_index = 0, duration_seconds = 5 }]` | As for a store node. The generators with such faults are merged apart, into `RUN-faulty-mounts.json` |
| `[import]` with `build`, `synthetic` and `seconds` | The store machines first load a [synthetic namespace](../docs/import.md) at `/archive`, for `--cold-namespace`. The series fails if that takes longer |

## Tasks through mounts

Every `--mount` shows the same directory of one file system, which need not be Spate. The command needs Linux and Python 3.9 or later as `python3`.
If root starts it, the workers run as the local account `--user`, or as uid 60000 if there is no such account. Root must be able to `chown` on the mounts, and that user to search their parents.

Each worker is a process that acts as the engine on one mount, and forks a process for each task on the next. A task is about 140 system calls, 30% of them writes:

| Process | Calls |
|---|---|
| Engine | Checks the inputs, makes a work directory in one of 16 workflows (`--directories`), and writes two scripts. It then polls for the marker, after 10, 30, 70 ms and so on, and once the task has made it. |
| Task | Reads the scripts. Links and reads 1 to 3 of the shared inputs (`--files` for each workflow, 1 to 256 KiB); a third of the tasks make hard links. Imports 5 to 11 of 200 modules along a search path. Reads the worker's previous result. Publishes 1 to 3 outputs (up to 128 KiB) by rename, and appends to its `stdout` and to the worker's log. Publishes the marker while `stdout` is still open. |
| Engine | Reads `stdout`, the marker, the log's new line, the listing and the outputs. Moves one output into the workflow's shared directory, and deletes the rest and the previous result. |

Workflows, inputs and modules are Zipf-distributed, and `--seed` draws all sizes and contents. Every size, listing and byte is checked.
A marker that is absent after its rename has returned is a wrong answer, and so is one whose data is incomplete. A file system with close-to-open consistency therefore fails.

`--rate` and `--profile` count tasks, and the report's operations are system calls. A listing counts as one. Opening for writing is `create`, and its close is `close_written`.
In an open loop, the time for which a task waited for a worker is added to each of its calls. A task that is aborted, or not finished `--timeout` after the end, counts as 142 unfinished calls.
The servers' figures and `--fault-interval` need a mount of Spate and the cluster's configuration. With [`--shard`](#several-machines), each generator names the mounts of its own machine.
`--max-file-bytes 4096` keeps all contents in the store, so that these machines need no shared `content.directory`.

### Comparing with CephFS

Each run starts a new file system with two mounts in `TMPDIR`, measures it as an ordinary user, and removes it. `local` measures the disk itself, and `--checkout` the cluster and mounts of another version.

| `--benchmarks` | Measures |
|---|---|
| `tasks` | The workload above in a closed loop, for 20 s after 10 s of warm-up |
| `mount-benchmark` | The 16 rows of `bench/mount-benchmark.py`: single calls, `ls -l`, `tar`, `git status`, imports, 16 processes, and the delay until the other mount sees a change, with a count of stale answers. The geometric mean covers these. |
| `large-file` | 1 GiB, written with `fsync` on one mount and read on the other |

`bench/cephfs-cluster.sh` runs a monitor, a manager, three BlueStore OSDs on files, one MDS and two `ceph-fuse` mounts, with three replicas and Ceph's default caching.
CephFS acknowledges a change of the namespace before it is durable, and Spate after. Ceph's kernel client is not measured.

## Traces

A trace is JSON Lines of any length. A file is validated before its first operation runs; a pipe is validated as it runs.

| Field | Meaning |
|---|---|
| `op` | `mkdir` and `create` (exclusive, and need the parent), `mkdirs`, `stat`, `list` (every page), `rename` (with `destination`; does not replace), `delete` (optionally `"recursive": true`), `setattr` (integer `mode`, `size` or both). |
| `phase` | `setup` lines come first and are not timed. They run in parallel, with the results that file order would give. |
| `time_us` | The earliest start, from the start of the timed phase. Lines are sorted by it. `--closed-loop` ignores it. |
| `worker` | A non-negative integer. One worker's operations run in order; those of different workers are ordered only by time. |
| `expect` | Optional: `OK`, `NOT_FOUND`, `ALREADY_EXISTS`, `NOT_EMPTY`, `NOT_DIRECTORY`, `IS_DIRECTORY`, `PERMISSION_DENIED` or `INVALID_ARGUMENT`. A mismatch is a wrong answer, in the setup too. |
| `expect_count` | Optional: the number of entries of a `list`. |

Before the setup, the generator warms itself up with at most 10,000 stats of missing paths. It reads at most 256 MiB of lines ahead.

An unfinished operation may or may not take effect, and delays its worker by a timeout. A mismatch therefore counts as inconclusive, not as wrong, on that worker's later lines, and on
any later line whose path is at, above or below one that those lines write. The replay fails all the same. A shard knows only its own unfinished operations.

`--shard I/N` runs the workers whose number is I modulo N. The first shard to start runs the whole setup. All shards then start together;
one that is more than 15 s late runs on its own schedule. They meet in a directory `/.spate-replay-*`, which the trace's listings omit and the last shard removes.

`--history FILE` writes one JSON line per operation that was sent, in order of completion: the line's arguments, `line`, `phase` (`setup` or `timed`),
`start_us` and `end_us` since the epoch, `status`, and `attributes` or `entries`. After the status `OUTCOME_UNKNOWN` the operation may still take effect.

## Reports

Percentiles are rounded up by at most 1%. An infinite latency is written as `1E+999`. `spate bench table REPORT...` prints reports side by side.

| Field | Meaning |
|---|---|
| `operation_count`, `wrong_answer_count`, `unfinished_count` | Operations scheduled, answered wrongly, and never answered. Failures in the warm-up count too. |
| `inconclusive_count` | In a replay, the mismatches that an unfinished operation can explain. |
| `operations_per_second` | Finished operations over the time until the last one ended. |
| `worst_window_read_p99_ms`, `worst_window_write_p99_ms` | The highest p99 of any 10 consecutive seconds, by scheduled start. Stat, list and directory times are reads. |
| `max_write_latency_ms`, `longest_stall_ms` | The highest latency of a write, and of any operation. |
| `reads`, `writes`, `operations` | Count, share, p50, p99, p99.9 and maximum. |
| `from_actual_start` | `reads`, `writes` and the two worst-window p99s, counted from when each operation was sent. They omit the wait for the worker's earlier operations. |
| `server_cpu_us_per_operation`, `…_by_role` | Process CPU time of namenodes, store nodes and coordinators, idle work included. Null if unknown. A shard counts its share of that time: 1/N, or its fraction of a trace's lines. |
| `requests_per_operation`, `commits_per_operation` | Requests that namenodes executed, and their commits to the store. 0 if unknown. |
| `tasks` | For that workload: `task_count`, `unfinished_count`, `tasks_per_second` (those that ended during the profile), `calls_per_task`, and the p50, p99 and worst-window p99 of a task from its scheduled start. |
| `peer_messages_per_operation` | Requests and replies between namenodes, pings and handoffs included. 0 if unknown. |
| `fleet` | Instance-seconds, against a fixed peak fleet and an ideal one. The ideal fleet follows the load each second, at the load per instance that the run had at its peak, and never falls below the run's smallest size. |
| `series` | For each second: operations scheduled and completed, instances, store reads, p99, and HdrHistograms in microseconds. |
| `series[].activity` | The eight slowest instances of that second, with their load and `causes`: `SILENT` (no lease), `STARTING` (its first partitions), `COMPILING` (over 0.3 cores beside the event loop), `HANDING_OFF`, `ACQUIRING`, `SATURATED` (the loop is over 80% busy) and `SLOW_MACHINE` (lease renewals take three times the median). The summary prints them for the three worst seconds. |
| `conditions` | Workload, working set, kind of client, round trip to a namenode, median store commit as the namenodes see it, faults, the `pool` of spares at the start with its memory and the CPU time of its training, and the generator's cores and CPU time. |

## Baselines

| Command | Measures |
|---|---|
| `spate bench probe fsync --dir D` | A durable append on that disk. |
| `spate bench probe echo [--connections N] [--depth N]` | A one-thread echo server on Spate's transport, which bounds a namenode. |
| `spate bench probe round-trip HOST:PORT...` | Open-loop latency of plain TCP to each `spate bench probe echo-server HOST:PORT`. |
| `spate bench probe start` | Adds one instance to a running cluster and times its first reply, and its first as an owner. It then restores the configured fleet limits. |
| `bench/instance.sh` | An instance's idle memory and CPU time, heap per entry and start, on a new local cluster. |
| `bench/background-work.sh [MEASUREMENT...]` | The rates of reclamation, the collector and a large listing, and the latency beside the first two, on a new local cluster. |
| `bench/generate-trace.py SHAPE` | Prints a trace in one of nine shapes that no built-in workload has. |
| `bench-hdfs/run.sh WORKLOAD [OPTIONS]` | The same generator on a new Apache HDFS 3.5.0 NameNode with three JournalNodes. |
| `bench/burst.sh [ROW...]` | Bursts to 100,000 and 250,000 ops/s with faults, and saturation, on one new default cluster. About 3 minutes. |
| `bench/long-burst.py DIR` | An hour with 10% cold entries and faults, whose table files are kept out of the page cache. It prints each role's memory every minute. |
| `bench/single-machine.sh [PATTERN]` | Every workload and shape on a new local cluster, with echo, fsync and HDFS. About 20 minutes. |

The two scripts need a source checkout. HDFS acknowledges a write once two of three JournalNodes have fsynced it, as Spate's store does, and its CPU time includes them.
It has 16 handlers, the asynchronous edit log, an unfair namespace lock, the parallel collector, and neither an audit log nor `nntop`.
It has no standby NameNode. A create is two calls, `create` and `complete`. Its user has a static group. HDFS has no hard links, so it cannot run `cromwell`.
`--cpu-list 0-3` pins its servers, which lowers their CPU time per operation, and `--set KEY=VALUE` configures the NameNode.

## Fault injection

### Scenarios

| Scenario | Faults | Checks, beside the load's | Size |
|---|---|---|---|
| `random` | Kills and freezes instances, store nodes, coordinators, invokers and clients; resizes the fleet; injects [partial network partitions](#partial-network-partitions). | | `--faults`, `--fault-interval`, `--fault-duration`, `--concurrent-faults` |
| `storm` | Changes the mode of a directory that every instance caches, with none, one and many of them frozen. The fleet keeps its size until the last phases, which halve and restore it. | Another user's access follows each change. | `--frozen` |
| `stampede` | Grows the fleet over a fifth of the run, then kills all instances at once. | | `--from`, `--to` |
| `zombie` | Freezes an owner, changes what it has cached, and puts requests into its socket. | No stale reply, no stale write, no second execution of a retried create. | `--pause` |
| `subtree` | Renames a large directory twice a second during creates inside it, also with its owner frozen; then deletes it. | No reader sees both names or neither; each acknowledged file is listed once. | `--files`, `--tree`, `--creators`, `--pause` |
| `zone` | Cuts the power of [one zone](#the-loss-of-a-zone) for half of the run, and restores it. | The p99 is normal within 10 s, and redundancy returns unattended. | `--rebuild`, `--manual` |
| `mounts` | Renames a directory that many clients cache. Then one mount writes, while another is frozen and killed. Needs FUSE and `content.directory`. | No lookup, listing, mtime or file's contents is older than an acknowledged write or an earlier read, or precedes its write. | `--sessions`, `--pause` |

With `--set client.cache.mode=leased`, the load of any scenario uses the clients' caches.

An outage is a `random` run of one kind:

    spate chaos run random --duration 60s --faults freeze_all_stores --fault-duration 30s --fault-interval 10s

### The loss of a zone

    eval "$(spate cluster up --dir /tmp/spate --zones 3)"
    spate chaos run zone --report zone.json

One `SIGSTOP` ends the zone's store nodes, coordinator, invoker and namenodes, so that no connection closes. They are killed and restarted when the power returns.
A local cluster without zones loses a store node, a coordinator and a third of the namenodes, and keeps its invoker. The report adds:

| Field | Meaning |
|---|---|
| `p99_recovery_seconds`, `p99_recovered` | From the loss until the p99 of reads and of writes is at most twice the earlier one plus 10 ms, and at most 350 ms, over the next 3 s and over the rest of the outage |
| `redundancy_seconds` | From the return until `spate status` has no problem and no risk. The run fails after 5 minutes |
| `rebuild_seconds` | With `--rebuild`, the zone stays down for this much longer, until every shard has three replicas again. That needs `--zones 4`, and a short `store.rebuild.delay` |

On separate machines, pass `--manual`. The run then tells you when to cut and restore the power, and takes the first silence of a store node for the loss.

### Partial network partitions

Neither fault needs privileges or changes a firewall. Both leave all other links intact, so no partition and no shard's leadership moves.

| Kind | Fault | Bound |
|---|---|---|
| `partition_store` | One store node drops the namenodes' requests. Its peers still reach it | 1 s |
| `partition_clients` | The load's clients withhold their messages to and from one instance. Its peers and the coordinators still reach it | 1 s |

### The load and its checks

The load runs as an ordinary user, with about 48% writes. It consists of groups that each own a subtree of a few names. One open-loop group per 10
operations/s of `--rate` sends each operation through another session, direct or light. In each of `--race-groups`, four closed-loop workers
start their operations at the same instants.

After at most 96 operations per worker a group lists its subtree, passes the round to the linearizability checker and drops it. So a lost write, a repeated
write or a stale read fails the run, and memory does not grow with its length. A violation is printed with the operations that led to it.

A client fault hits an event loop inside the controller, not a separate process. A kill drops its sockets and sessions, and new
sessions resume the unknown outcomes. The load fits in the caches, so run `spate bench` beside `stampede` to compare store reads.

### Report

The report has the fields of [benchmarking.md](../docs/benchmarking.md), and these:

| Field | Meaning |
|---|---|
| `passed`, `fsck_clean`, `fault_count`, `stall_violations` | The verdict. |
| `linearized_operation_count`, `cache_hit_count` | Operations in the histories that were found linearizable, and those that a cache answered. |
| `faults` | Per kind: count, median and longest stall, and longest recovery. A fault's stall is the longest operation until the next fault. Its recovery lasts from its end until no operation takes 250 ms. |
| `phases` | Per phase of the scenario: p99 latency, store reads and instance count. |
| `storm_writes`, `zombie_replies`, `rename_latencies_ms` | The scenario's own observations, with the sharer count of each storm write. |
