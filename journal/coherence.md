# Coherence: owners and sharers

## Problem

In λFS every instance of a deployment caches the deployment's directories, and a write waits for all of them.
Every deployment also caches ancestors, which are not invalidated. With 600 instances that is both slow and wrong.

## Decision

One owner per partition; everyone else is a registered sharer of single entries. Most writes then have no
sharer and send no invalidation. An operation never holds partial state: it runs from cache, and on a miss it throws, waits and runs again.

The lease is checked once, *before* the run. The first design checked it after reading the cache. The two are
equivalent, because only the event loop changes the cache: a freeze after the check is the same as a freeze after the
decision. Checking first means that no operation class has to remember it.

## Choices inside it

| Question | Options | Chosen, and why |
|---|---|---|
| Warming a successor | Let it fill as a sharer before the handoff; or send the cache with the handoff | Send it. The drained cache is exactly the state of the handed-over epoch, and the claim's compare-and-set proves that nothing came between. Filling as a sharer costs a round trip per key and makes every write in that time invalidate. |
| Cache library | Caffeine per entry; own cache per directory | Own. "This directory is complete" must be withdrawn in the same step as any eviction from it, undurable writes are pinned, and the simulator needs a deterministic order. |
| First create in a new directory | Read the store; tell the child partition's owner at mkdir; a watermark | A per-partition watermark of the creation time of any directory ever written. It needs no message and no clock assumption. `pipeline` at 60,000 ops/s makes about 270 store reads per second. |
| Invalidating hundreds of sharers | One packet to each from the owner; relays; one optimistic round without a ping | Above 48 sharers, about √n relays. A write took 110 to 200 ms with 545 direct sharers, and 46 to 111 ms with 480 relayed ones (one run each, other changes included). One round would halve that, but a frozen sharer would then stall the traffic below the entry. |
| Creates in a directory larger than the cache | One store read each; a Bloom filter of evicted names | The filter: 1.5 bytes per name. |
| Share of the store read budget | By owned partitions; equal | Equal. By partitions was wrong: the balancer leaves the instance of a hot directory with one partition, so it got 200,000 / 8,192 = 25 reads per second, and stat on a directory of a million files fell to 13 ops/s. |
| Lock conflicts | Timeouts; wound-wait | Wound-wait. A task that holds locks and waits for a fetch sends the owner a separate wound, so one fetch per key still serves all waiters. |
| When an intent blocks readers | From its creation; from the reply to the source | From the reply: the rename cannot be decided earlier. It removes one commit from the wait. |
| Commits per cross-partition rename | Four eager; two eager and two deferred | The intent's resolution and the decision's removal can be derived after a crash, so they join the partition's next commit, or wait up to 200 ms. |
| Reclamation | Invalidate sharers; do not | Do not. No path leads to the copies and ids are never reused. |
