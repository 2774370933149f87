# Rules and thresholds of the fleet

These are the details behind the manual's pages on [autoscaling](../docs/autoscaling.md) and [clocks](../docs/time.md), as of release 0.2.

## Fleet size

Twice a second the autoscaler takes the largest of these demands, within `autoscaler.instances.min` and `.max`.
Equal limits fix the size; any size from 1 works.

| Signal | Instances | Setting |
|---|---|---|
| Rate | Offered operations per second over the target, plus one to lose. Those are the executed ones, the growth of the backlog, and refusals up to the executed rate. A steady rise is projected 10 s ahead, to at most twice the rate. | `autoscaler.target.rate` |
| Queue | Half as many again while a quarter of the instances, and at least two, exceed the target [queueing delay](#queueing-delay). Each step waits until the previous one has taken effect. | `autoscaler.target.delay` |
| Connections | Client connections over the target | `autoscaler.target.connections` |

- `autoscaler.instances.max` has an allowance of a tenth, rounded up, so that a replacement can start before its predecessor ends: with 6, at most 7 processes exist.
  Spares count, and so do starting, frozen and stopping processes. The silent ones of an invoker that does not answer cannot be ended, and do not.
- A rise that would double the rate within 10 s is **steep**. The fleet then resumes spares in one step, for three times the rate expected in 30 s, and up to one instance per four cores on 85% of the machines.
  Partitions move while their owners still have time to hand them off.
- A queue asks for at most one instance per four cores, or one per core if the event loops each use over 80% of a core. Below 30% utilization, the load is not its cause, and it asks for none.
- While the median instance waits 50 ms, or a fifth of `lease.duration`, although its loop uses under half a core, the machines count as starved: queues add no
  instance, one on probation is not replaced, and the rate asks for no more than the core count. A fleet with a queueing delay does not grow past the core count, and at ten times the target delay it shrinks to that. Past it, one instance per three cores starts at a time.
- Scale-out is immediate. Scale-in follows the peak demand of the last `autoscaler.scale-in.delay`, once that is 15% below the size. It keeps enough instances for their loops to stay below
  `autoscaler.target.cpu.percent`, and all of them while the queueing delay is above its target, while the load rises, and for three scale-in delays afterwards unless it halves.
- The fleet does not grow while the store is the bottleneck: operations wait longer for commit windows, and for commits beyond
  `autoscaler.commit.latency.max`, than for their instances, or they queue up although the event loops have spare time. It does not shrink while unanswered operations, even at one instance, exceed a tenth of a second's load.
- With `autoscaler.target.rate=417`, 250,000 operations per second need 600 instances.
- `ControlClient.overrideLimits` replaces the limits at run time. The override survives a change of assigner, but not a restart of all coordinators.

## Queueing delay

An event loop's **utilization** is the fraction of the time that it spends outside its poll, so it includes waits for a core.

An instance's **queueing delay** is the time that a request waits before it is executed: in the network stack, for a core, for the event loop, and in the admission queue.
A lease renewal meets the first three too. So the instance times each renewal from when it was due to its grant, and reports that and the admission queue's mean wait with the next one.
The assigner subtracts the shortest round trip that it has seen. The mean omits requests whose own partition fills most of the queue, because any owner would have that backlog.

## Slow and failing instances

The assigner gives each instance an **outlier score**, and **ejects** it at 1: the instance loses all its partitions, goes on probation, and is replaced.

| Evidence | Score |
|---|---|
| A queueing delay above three times the median plus 10 ms. An instance with *k* times the mean load is allowed *k*² times that. | 2 per second, and up to 6 for longer delays. It falls by 0.25 per second otherwise. |
| A lapse of its lease in the last minute, if it has over four times as many as the median instance | 0.5 each |
| Isolation ([L6](invariants.md#leases)) | 1 |

- Its partitions are taken over at once, because handoffs would queue behind its backlog.
- Probation lasts 5 s, and doubles up to 40 s with each ejection on the same host within 15 minutes. New instances avoid that host for twelve times as long.
- If a partition is taken over twice within 5 s, its owner is not ejected for its delay during the next 5 s: that delay is [the partition's backlog](whole-site.md#a-backlog-that-ejected-each-owner).
  They also prefer hosts with little CPU steal, which invokers read from `/proc/stat`. An invoker whose start fails is chosen last for a minute, and `spate status` names it.
- An instance that has not been replaced by then is readmitted gradually. An isolated one stays out until it is reconnected.
- At most half of the fleet is on probation. A slow instance is ejected only if the others have **headroom**: their loops would stay below 60% busy, or below 80% if the fleet then lacks no more than a tenth of its size, or one instance.
  One that has collapsed, with a delay over 100 ms and less than half the median rate, needs none. Otherwise, and always while the median loop is over 80% busy or the median delay over 10 ms, it keeps 60% of a share.
- A probation ends early when the fleet is below its size and has no headroom, unless the instance is still collapsed or isolated.
- After a quarter of the instances, and at least three, have returned from a silence of under 1 s within 10 s, a silent instance keeps its partitions for 1 s. On starved machines, takeovers would cause further lapses.
- A delay does not count in an idle fleet, or while one partition saturates the instance, because that would saturate any owner.

## Instance states

| State | Meaning |
|---|---|
| `ACTIVE` | Is assigned partitions once it has reached a peer. A warm spare takes a fifth of its share, then half, and all of it within 2 s. Under load a cold one first compiles its code and connects to its peers. Its share then grows to a full one in about 10 s, also if it was a spare, or more slowly while it is busier than the others. |
| `DRAINING` | Hands its partitions off, over 10 s under load. It is reused if the load returns, or if no instance is active. |
| `DRAINED`, `STOPPING` | Owns nothing and relays for 3 s. It then becomes a [spare](#spares), or is ended if the pool is full. |
| `SILENT` | Its lease expired, and its partitions were reassigned at once. If it returns before a peer revokes its lease, it gets them back. A spare replaces it at once, or a new instance after 1 s. It is killed after a minute, or after 3 s if its replacement has no room. |
| `PROBATION` | Has been [ejected](#slow-and-failing-instances), and gets no partitions. |

An instance is replaced after 70% to 95% of `instance.lifetime`, at most a tenth of the fleet at a time. The replacement starts first,
unless the invokers are full.

## Spares

A new JVM needs seconds to start and many more to compile its code. So the assigner keeps a pool of **spares**: instances whose code is compiled, and
which their invoker has suspended with `SIGSTOP`. When the fleet grows or loses an instance, the assigner resumes a spare, on the healthy machine
with the fewest serving instances. It starts a new instance only if no suitable spare is left. When the fleet shrinks, its instances return to the pool.

- **Size.** `autoscaler.spares` is the number of spares beside the smallest fleet. The default is one for every four cores of the invokers, but no more
  than the fleet can grow, plus a tenth of its maximum. A 2-core machine and a fixed fleet below ten instances therefore have none.
  While a burst uses the spares, the pool is refilled only to a tenth of the fleet, and only where every other instance keeps four cores.
- **Training.** A new spare compiles its code by running a private cluster on loopback, with its own secret, under a workload with handoffs, kills and freezes.
  The first instances of a cluster do the same while they serve, until they get 2,000 operations per second. A training takes about 15 s on two cores once the AOT cache exists, and twice the CPU time or more before.
  `instance.training=false` shortens it to a partial compilation. `instance.training.uncached=false` does so only while the AOT cache is missing. `cluster up` sets that, because its store and clients share the cores.
- **Cost.** A suspended spare uses no CPU time. A trained one holds about 200 MiB, and one that has served keeps its heap.
  Spares expire like other instances, so each costs one training per `instance.lifetime`. `spate status` shows the pool's memory and the CPU time of all trainings.
  Spares do not count as instances or toward instance-seconds.
- **Safety.** To the protocol a spare is a frozen instance whose lease has expired, so nothing waits for it, and it must renew before it serves.
  The pool outlasts a restart of the invokers and the coordinators. `spate cluster replace-instances` replaces the spares too, and so waits for an unavailable invoker.

## Zones

In a cluster with [zones](../docs/deployment.md#zones):

- An instance starts or resumes in the zone with the fewest, as long as a machine there has four cores for it. Spares are spread likewise, and scale-in takes from the fullest zone.
- During a burst the pool is refilled to what replaces one zone's instances: with three zones, half of the fleet. The pool's size and the free cores still limit that.
- A zone whose running instances are all silent gets no start or resumption, even before its invokers count as unavailable.
- When a zone returns, instances move to it by handoff, a tenth of the fleet at a time. Spares follow as they expire.

## Assignment

A **deployment** is one of `deployment.count` contiguous ranges of partitions. An instance belongs to the deployment of its median
partition, so each deployment's pool follows its share of the load, and a small fleet covers several deployments per instance.

- A partition's load is its reads, writes, peers' requests and listed bytes, each weighted by its cost.
- Twice a second, partitions move if an instance is more than 40% from its share of the load, at most a quarter of them at a time. The tolerance is 15% while the fleet changes or an event loop is saturated.
  A receiver takes the partitions nearest to its own, so that it talks to few shards. After a minute without a change of the fleet, stray partitions return to their deployments.
- A lost or ejected instance's partitions go to the warm instances with the lowest queueing delays and outlier scores. One with a score above 0.5, or with a partition to itself, gets none while there are others.
- A draining instance receives no partition. Nor does one that is over 80% busy and busier than the median, whose partitions only look light.
- A partition with 60% of a share or more gets an instance of its own, and stays there until that drains or is ejected. The instance takes others again below 40%.
- A partition whose reads exceed half an instance's load gets read replicas, up to the whole fleet, as long as each has four reads per write.
- Instances receive each change as a delta. A new assigner continues from the newest table of any coordinator or instance.

## Leases

[invariants.md](invariants.md#leases) has the invariants. An instance renews five times per `lease.duration`, and down to three times
in fleets above 500. Clock rates may differ by up to 5%. Change `lease.duration` one coordinator at a time, and when lowering it, leave each
stopped for the old duration.

A frozen instance stalls its partitions, and writes to what it shares, for about one `lease.duration`. A killed one stalls them only for the takeover, because its invoker
reports the exit, about 10 ms after its threads have stopped. [The measurements](earlier-measurements.md#faults) have the figures. A new instance renews as generation 0, which is never valid, until it is given work, so no takeover waits for it.
It first reads the root's header from any replica of that shard, so none joins while all of them are down. A start that takes over 20 s is replaced, and each one that is ended doubles the time before the next is, up to 5 minutes.

| Failure | Effect |
|---|---|
| One coordinator | None on operations. If it was the assigner, another takes over: at once if it exited, after 250 ms of silence if an instance is lost too, and otherwise after 1.5 s. |
| Two coordinators paused or cut off | Operations wait. Leases resume when one returns, with all caches and claims. |
| Two coordinators restarted together | Every instance starts a new generation with an empty cache. |
| An invoker | Its instances keep serving. Its successor adopts them, but cannot report their exits, so a takeover from one waits for its lease. A drained instance that no invoker can end exits by itself. |

Give a coordinator 4 cores for a fleet of several hundred: it spreads its sockets over up to four threads.

## Invokers

    spate invoker --config cluster.properties --index 0 --dir /var/lib/spate/invoker

The directory holds `namenode-ID-PORT.log` (the last 200 of exited instances are kept) and a record of each process: its pid, boot id and
start ticks. A namenode runs only once it is recorded. An invoker signals only a process that matches a record. It starts at most one JVM per three cores at a time, and one per second while the machine
is saturated and has as many instances as cores. Starts that still wait are cancelled when the desired count falls.
The default `invoker.capacity` is the machine's memory over 200 MiB, which suits lightly loaded instances; a busy one needs a core
and up to 512 MiB plus four times `namenode.cache.mib`.

Namenodes run on generational Shenandoah with transparent huge pages, and without the optimizing compiler if `autoscaler.target.rate` is at most 1,000. `instance.jvm.options` is appended to their options, and may select another collector.
A JDK without Shenandoah needs that; Temurin has it.

The busier a process is, the more messages it puts into each packet. The messages of a busy connection wait for up to `transport.send.interval`, and those of a quiet one still leave at once.
While a client sends its calls one after another, at least one per `transport.poll.window`, it and the servers on their path poll instead of sleeping. That shortens each call by about a third, and takes up to one otherwise idle core in each process.

At its first start an invoker records a JDK AOT cache in the background, by one training. The cache is in `aot/` beside the installation's
`lib/`, or in the invoker's directory if that is read-only. When a jar is replaced, the next instances start without the cache until a new one is recorded. [The measurements](earlier-measurements.md#an-instance) have the start time and the memory with it.
An idle instance uses about 3% of a core, so several hundred on one machine need a longer `lease.duration`.

To use another function platform, implement `io.spatefs.platform.FunctionPlatform`. One that cannot suspend instances omits `listHosts`, and gets no spares.

## Fleet time

- In a test setup with one coordinator, the instances' clocks are the second vote.
- While one of three coordinators is down, the slower of the other two clocks counts, unless it is over 1 s behind a median that any server has known.
- A server that knows no median yet neither accepts nor refuses a token. The client retries.
- If only two coordinators have run since a start of all servers, and they disagree, timestamps follow the slower clock until the third answers.
  A token that has expired by only one of the two clocks is neither accepted nor refused meanwhile, and `spate status` says so. The same holds for a sole coordinator and its instances.
- Fleet time never goes back. Each partition stores the time of its last mutation, so it also continues across a restart of all servers.
- A coordinator takes a time that is ahead of its own only from an instance that has since asked the store for a repair. So a sole coordinator that restarts during an outage of the store grants those instances no lease until it ends.
- A file that is created after another was acknowledged is not older. A namenode takes its time from a majority of the coordinators after
  the request has arrived, and gives that time to a majority before the reply.
- An `Idempotency-Key` or an id of `withRequestIds` has its caller's time. If that is far off, the request is refused without effect.

## Time repair

- Every future time that the service has issued moves back so that the latest one is now. Their order stays, among themselves and with
  all other times. After a single step they are the true times, plus the downtime. If they span more than the time since the last unaffected write, the longest gaps between them shrink to fit that time, or a minute.
  That takes one more scan. Over 16 million such times are scaled instead, so close ones can become equal.
- An mtime or atime that a user has set to after the entry's ctime stays. An earlier one in the future cannot be told from an issued time, and moves too.
- A mutation that is retried across the repair gets its original answer if that is still stored. Otherwise it gets "outcome unknown" and never runs.
  If `Idempotency-Key` requests had future times, new keys with those times can get 504 when the true time reaches them.
- The command reads the namespace twice, as `spate fsck` does once, and writes only the affected rows.
- If it is interrupted, repeat it. Until then `cluster up`, namenodes, `backup` and `import --bulk` fail with "the store holds an incomplete time repair".
- A backup from before the repair has the future times, so repair a restored copy too.

## Retries of a client

- After 100 ms without a reply the client pings the namenode, and again whenever the attempt's age has doubled. If that stays silent for another 100 ms (150 ms for a relay), or the connection closes, the client
  resends through another namenode under the same id. A direct client also long-polls for the routing table, and resends as soon as that names a new owner.
- While its connection to an owner opens, a busy direct client sends through another namenode.
- A direct client waits two seconds longer for an owner that answers pings or other requests.
- A light client resends after 400 ms on the same connection if its relay answers pings and has a lease, and tries another relay after 1.5 s. If both of its relays are silent, it replaces one that the fleet no longer lists.
- While a connection's responses keep taking over 100 ms, these times grow, up to twelvefold. A connection whose ping has no answer for 3 s is closed.
- Each step of a handshake counts as a response. Only the deadline counts the time in which the client's own thread is paused or backlogged.
- The times from 100 to 400 ms grow in proportion to a `lease.duration` above the default.
- Timeouts and jittered backoff grow with the age of the operation, up to two seconds.
- An overloaded namenode asks for a backoff that follows its backlog: 1 s under sustained overload, and as little as 100 ms after a single burst. While every attempt has been refused, the next one counts as the first.
- Prompt resends have a budget of 20% of recent operations. Beyond it an attempt waits one to two seconds longer.
