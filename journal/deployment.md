# Deployment and rolling restart

**Problem.** The units had passed `systemd-analyze verify` and `RestartIT`, but had never run under systemd. We followed
docs/deployment.md with the archive on one and then three 4-core virtual machines. systemd 252 ran as PID 1 of its own
namespaces, with the journal and empty standard targets, so the ordering after `network-online.target` is still untested.

**What it found.**

| Finding | Fix |
|---|---|
| A unit and the launcher each named a garbage collector, and the JVM refused to start. Running the units' command lines had shown this earlier | The user's collector replaces the default |
| `cluster init` accepts three store nodes on a host, but the instances of the template shared one directory. Two of them restarted forever | The directory ends in the instance name |
| `spate status --wait` gates each step, and ignored invokers. A bad upgrade could stop all of them, unnoticed until namenodes needed replacing | An unavailable invoker is a problem. `RestartIT` requires `status` to name each stopped server |
| `status` said "no owner yet" during an ordinary handoff | It says that partitions are changing their owner |

**Replacing the namenodes.** At 3,000 operations/s on ten instances, the restarts of all nine roles kept every second's read p99 under 400 ms in
the generator whose log we read. The long stalls all came from the last step. One run each, on different commits:

| Option | Time | Worst second's p99, read / write | |
|---|---|---|---|
| Wait for `instance.lifetime` | up to 15 min | not measured | Nothing says when the old version can go |
| `kill` one by pid, then `status --wait` | 2 to 6 s each | 2.6 / 2.8 s | A takeover and a cold cache each time, and a login on each machine |
| Drain on SIGTERM | | not built | Needs a new path from a shutdown hook through the lease to the assigner |
| `spate cluster replace-instances` | 70 s | 0.4 / 0.7 s | Chosen: it only ends the lifetimes early, and the existing replacement does the rest |

No operation failed in either run, of 720,316 and 300,497. The assigner keeps the expired ids in memory only, and the command repeats them, so a change of
assigner needs no new replicated state.
