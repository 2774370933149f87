# Paths through busy directories, and the hot partition of `tasks`

**Problem.** With 50 mounts `tasks` stopped at 37,000 calls a second, and one partition kept an instance 70% busy. Two mounts on one machine showed neither.

A temporary trace in the namenodes recorded each request. To make directories as busy as many mounts do, four mounts ran 32 workers in one workflow, on five overloaded cores. Each column is one run of 30 s, without its first third.

| Requests for a task, peers' included | Before | After |
|---|--:|--:|
| All | 107.6 | 87.7 |
| For the time of the task's directory | 7.9 | 2.3 |
| For the time of a shared directory | 15.3 | 1.1 |
| In the busiest partition; in the next | 24.0; 5.5 | 19.5; 2.1 |
| The mounts' CPU time, ms | 246 | 212 |
| All, with `namenode.split.rate=2`, which splits the shared directories | 278 | 90 |
| In the busiest partition then | 12.4 | 10.4 |

## The times

The kernel checks each directory of a path with a `GETATTR`, which looks like that of a `stat` and so needed the exact times. Each change by another mount invalidates those.
Eight workers of a mount shared each answer here. With one task on each of many mounts, each path walk is a request. In a [split](fragments.md) directory it is one for each of 16 or 64 fragments,
and a step's directory is split at 31 tasks a second.

| Option | Verdict |
|---|---|
| Estimate the times | Rejected [before](mount-kernel-cache.md#permissions): a wrong answer |
| The caller's system call | A third of all calls are `stat`, whose last component can be a link to any directory of its own path |
| **The caller's kernel stack** | Chosen. `fuse_permission` is called through a pointer, so it is never inlined. Without that frame, or without access to `/proc/TID/stack`, the times are fetched as before |

The stack is read only after a miss of the times, and once the caller sleeps. The reply repeats the last exact one, if the cached entry is still the same, and has no timeout. So permissions are always current, and the next `stat` asks again.

Old kernels hold the lock of `/proc/TID/stack` during the path walks of an `execve`, so the mount reads it only from Linux 6.6 on, like its other uses of the kernel's name cache.
In 40 s beside 1,589 changes, 41,000 walks, 5,880 `execve` calls and timer signals, none of 4,795 `stat` calls had an old time.

The kernel caches only exact attributes, so a quiet directory must get them again. A path walk therefore fetches the times once they are a second old. A single read of a hot time is not granted, so that costs its writers no invalidation.
The times of a split directory are fetched only for a `stat`.

## The partition

It is the [group](affinity.md) of the run's root. One mount creates the shared directories, so `logs`, the environment, the first batches of inputs and the busiest workflow's `results` are in one partition.
A task sends it 4.4 requests for its log, and in that workflow about 9 for its result and 5 for its inputs. A new mount also fetches 200 modules and their absent names from it.

- Read replicas do not apply, because only an owner grants.
- A split applies to `results` from 500 names a second. The rule for a whole partition needs 6,000 operations a second, which assumes requests that share packets. A mount's request costs three to five times as much.
- A split moves no name, so it helps `logs` only if it precedes the logs' creation.

This is not fixed. Smaller groups for mounts would leave the logs' 4.4 requests in one partition, and make renames inside a task distributed. Early splits halve the partition's requests, and leave those for hard-linked inputs, whose inodes stay there.
