# Writes below a deleted ancestor

## Problem

A namenode and a client are paused with their clocks stopped, as two containers of one virtual machine are. Another client runs `rm -r out; mkdir -p out/task`, for which the
namenode's lease is revoked. Both wake, and the client creates `out/task/file`. The namenode resolves the path from its old copies, commits, and acknowledges. Reclamation then deletes the file.

[removed-directories.md](removed-directories.md) called that a write "just before the delete". It is a loss: the create began after the directory was made again, and no
delete followed it. The window ends when the paused instance's partitions are claimed, so a slow or stopped assigner widens it. `StoppedClockScenarioTest` reproduces it.

## Options

All but the last were rejected on paper.

| Option | Verdict |
|---|---|
| A renewal before each mutation | A round trip for every write, and the coordinators bear only 5,000 renewals a second |
| Visit the subtree before the delete returns | A delete of a million directories would take minutes, and a rename needs the same |
| Wait until the silent instance's partitions are taken over | Adds the takeover to the stall, and finding its partitions takes 8,192 reads |
| A deadline on the store leader's clock in each commit | One more clock |
| A minimum renewal number per shard | Refuses a healthy instance's slow commits |
| A stored list of revoked generations | Deleting from it needs a clock |
| Fence by claiming the partitions | The successor's claim then conflicts, and starts again |
| Fence before the lease expires, in parallel with the wait | Takes the partitions from an instance that is only slow |
| **At the expiry, one operation per shard flags the instance's partitions** | Chosen. The next claim clears the flag, so nothing has to expire |

The fence runs beside the renewal that ends a revocation, and beside the claim of a takeover. Only writes of directories, inodes and lock entries wait for it, because no mutation relies on a copy of a file's entry.
Those writes pay at most one commit more than before, and need every shard while the fence is pending. An instance that acknowledges the drop, or whose exit was reported, is not fenced.
One that resumes after a fence and is still assigned its partitions claims them again, with a cold cache.

The fence alone leaves three gaps.

1. **Forgotten instances.** After a restart the coordinators list no paused instance, so a takeover revokes none. Each fence returns the recorded owners, and a takeover fences those that hold no lease.
2. **A claim that lands after the fence.** Writes wait for a renewal that is sent after the claim. A handoff therefore delays writes by one more round trip to the coordinators.
3. **A replaced owner that serves a healthy sharer**, if the coordinators' clocks stopped too. A takeover's broadcast now names the epoch, and fetches repeat it. For a sharer that missed the broadcast, the owner must have renewed since the sharer's drop or start.

At first the owner proved that by a renewal at each sharer's first fetch. A cold rename in `HotInodeScenarioTest` then lasted for 2,192 links of a stream, and not 1,468, which broke the test's bound of 2,000.
Every new instance would have paid that. A fetch now carries values that the coordinators' clocks had after the sharer's last drop. They serve only as an order, which a stopped clock keeps, so only fetches within two renewals of that event wait.

## Checks

The seeds that stop all clocks used to forbid recursive deletes and replacements, and counted entries. They now run every request, and the successful mutations must be linearizable.
Six of the first 1,000 seeds failed because the model learns some ids only from reads, so that check compares such an `expected_id` only with the reply.

Without the fence, the three cases of `createsNothingBelowDeletedAncestor` fail, and without the two checks of a fetch, both cases of `replacedOwnerSharesNothing`. `commitsNothingBetweenClaimAndNextRenewal` fails without that renewal.
Random seeds do not find the loss: 3,000 pass without the fence and those checks.
The cost on separate machines was not measured alone.
