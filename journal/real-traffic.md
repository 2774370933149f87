# Real traffic

The design was tuned to `pipeline`, which was invented, and other ordinary shapes were far slower. So we recorded real engines and made workloads of them.

## Method

The audit log has no reads. A temporary patch to `Call.complete` at 76d624e printed each request's kind, status and paths. The cluster was local, with two instances.
Spark used `spate://`. The other engines each had a mount with default options, so the kernel cached no names. Each job ran once.

| Engine | Job |
|---|---|
| Spark 4.1.2, Hadoop 3.4.2, `local[1]` | Three Parquet writes of 16 tasks; the last two read the first, and the last has three partitions. Once for each version of `FileOutputCommitter`. |
| Cromwell 89, local backend | `examples/cromwell/scatter.wdl`: 14 tasks, 12 of them shards. |
| Snakemake 7.21.0 | `examples/snakemake/Snakefile` with 24 shards: 77 jobs on two cores. |
| Python 3.12.15, NumPy 2.5.4, pandas 3.0.6 | `python -B -c` from an imported conda environment with its bytecode. |

## Totals

A lookup is `STAT` or, on a mount, `OPEN_FOR_READ`. A directory time is `GET_CHILD_CHANGE_TIME`. The remainder of each row is creates, commits of contents and other writes.
Each job's directory was at depth 1. Depths are those of requests, and name lengths those of distinct paths.

| | Requests | Lookups | Directory times | Lists | Renames | Absent, of lookups | Depth, median / most | Name length, median / most |
|---|---|---|---|---|---|---|---|---|
| Spark, version 1 | 1,370 | 34.2% | 21.2% | 7.1% | 9.3% | 30% of stats | 6 / 8 | 67 / 67 |
| Spark, version 2 | 1,229 | 34.4% | 19.4% | 7.9% | 6.5% | 22% of stats | 6 / 8 | 67 / 67 |
| Cromwell | 33,900 | 47.1% | 49.6% | 0.3% | 0.04% | 4.0% | 4 / 9 | 8 / 49 |
| Snakemake | 43,300 | 49.6% | 46.6% | 0.2% | 0.5% | 6.6% | 2 / 4 | 20 / 38 |
| Python, `pass` | 896 | 48.9% | 50.6% | 0.6% | 0 | 10.5% | 2 / 7 | 11 / 40 |
| `import numpy` | 12,394 | 53.1% | 46.8% | 0.1% | 0 | 2.7% | 3 / 8 | 16 / 49 |
| `import pandas` | 50,300 | 55.4% | 44.4% | 0.1% | 0 | 1.6% | 4 / 10 | 16 / 54 |

**Most of a mount's requests are about directories on the way.** The kernel looks up every name of every path, and each directory costs two requests: the lookup and its time.
Successful lookups of directories and directory times are 88% of Cromwell's requests, 74% of Snakemake's and 81 to 87% of Python's.
Without them, and with immediate repeats merged, absent names are 25% of Cromwell's lookups, 21% of Snakemake's and 13% of those of `import numpy`.

## Sequences

Within a task, the order below is the order of dependency.

### Spark

1. The driver makes `OUT/_temporary/0`.
2. A task stats and opens its input twice. It creates `OUT/_temporary/0/_temporary/ATTEMPT/PART`, gets `NOT_FOUND`, makes the parent, creates again, commits the contents and stats the file. It stats `ATTEMPT` twice.
3. Version 1: the task stats the absent `OUT/_temporary/0/TASK` and renames `ATTEMPT` to it. After all tasks, the driver merges each `TASK` in turn. Version 2: the task merges `ATTEMPT` itself.
4. A merge stats `OUT`, lists the source, stats the absent `OUT/PART` and renames the file there. With partitions, the creates and the merge repeat for each partition directory.
5. The driver deletes `_temporary` recursively and creates `_SUCCESS`.

All tasks of a job write the same two directories, or three under version 1, or one more for each partition. Every rename crosses directories, and ends in a shared one.
Each task also reads the time of `OUT`, which all tasks change.

### Cromwell

1. The engine makes `shard-N`, `execution`, `inputs` and `inputs/HASH` one level at a time, each after an absent lookup, and hard-links the input.
2. It writes three scripts and two logs. The script makes a temporary directory with two FIFOs, `stdout`, `stderr`, the four outputs and `rc.tmp`, and lists `execution`.
3. The script makes a glob directory, links the outputs into it, writes its listing to a file, renames `rc.tmp` to `rc` and deletes the FIFOs.
4. The engine reads `rc`, the glob's list and `stdout`, and checks each output. The next call links them.

One shard made 6 directories, 16 files and 5 links, and renamed once. Only the mkdir of `shard-N` writes a shared directory. The four directories from the working directory to the
workflow's get 11 to 13% of all requests each, and the call's directory 7%. We expected polling for `rc`, and the shard that we examined had none: its only absent lookup of `rc` came before the rename. Grid backends were not recorded.

### Snakemake

1. The scheduler looks up the absent output and its record in `.snakemake/metadata`, and stats the inputs.
2. It writes a temporary file in `.snakemake/incomplete`, renames it to the Base64 of the output's path, and makes the output's directory.
3. The job writes its output and its log.
4. The scheduler stats and touches the output, writes and renames a record in `.snakemake/metadata`, and deletes the one in `incomplete`. Jobs that need the output start after that.

Those two flat directories took 893 of about 1,540 writes, and `metadata` gains an entry for each output. The working directory gets 21% of all requests, and `work` 11%.

### Python

The loader and the interpreter probe absent paths, such as `lib/tls`, `pyvenv.cfg` and `python312.zip`. Each package directory is listed once. For each module, Python stats the source,
reads the bytecode and stats the source again. We expected an absent lookup for each entry of `sys.path`, but Python answers those from the listings; most absent names are the dynamic loader's.
`import numpy` read 124 bytecode files and made 15 listings. Nothing is written, and all processes read the same paths in the same order.
`lib`, `lib/python3.12` and the environment's top get 14 to 15% of the requests each.

## From recordings to workloads

Replaying the recordings with other names would be exact, but it would fix the mount's present cost per path in the benchmark, and the trace format lacks several kinds of request.
Instead each engine has a short script. `TaskScriptBuilder` runs it once against a model to derive every answer, and rejects a script whose answers would depend on other tasks.
A worker keeps only its position and its entries' ids and modes. `random` draws its script through the same builder.

| Workload | Operations per task | Recorded, without directory lookups, directory times and immediate repeats |
|---|---|---|
| `spark-v1`, `spark-v2` | 21, 19 | Steps 2 to 4 without partitions, call for call, with their three directory times and one delete |
| `cromwell` | 128 | 166 for one shard |
| `snakemake` | 45 | 81 on average, with the scheduler's repeated checks |
| `python` | 593 | 595 for `import numpy` |

The workloads differ from the recordings in these ways:

- A change of mode stands for a commit of contents, a create for a FIFO, and a stat for an open.
- All shards of a Cromwell scatter link one input. In the recording each linked its own, but real workflows also link a reference that all shards share.
- Lookups of ancestors are omitted unless `--path-walk` is given, which sends both requests for each. With it, `cromwell` is over 96% reads, which would hide its writes at a given rate.
- A task does its own share of the driver's or scheduler's work, so there is no serial phase and no dependency between tasks. A Spark task deletes its own empty directory.
- Each read of an input draws a file anew. The number of concurrent jobs, 16, and their Zipf skew are assumptions, since each recording had one job.

The first workloads replaced links by creates and omitted directory times, because the trace format has neither. That was a wrong economy: it hid the collapse of a file that every
task [links](hard-links.md), and the cost of reading the time of a directory that all tasks rename into.

`archival` is not recorded. Its readers cannot know when another machine retires a tree, so they accept the first `NOT_FOUND` at each of its two locations, and require it from then on. The tree's owner checks exact answers.
