# A starved machine replaced its instances without end

**Found by** the lead, in a CI run at a load average of 100.

**How it showed.** `SparePoolIT` and `HugeDirectoryIT` lost namenodes that had not crashed. Each instance lapsed twice, was ejected and was replaced on the same machine, where its replacement lapsed too.

**Cause.** A delay was compared with the fleet's median, but lapses were not.

**Fix.** Lapses count only above four times the median instance's.

**Failed attempts.** Comparing with the current median at every tick ejected an instance long after the fault, when the others' lapses had expired. `LeaseTest` showed that. Shared lapses are now discarded.

**Cost.** For a minute after most instances have lapsed once, an unstable one is ejected at its fifth lapse, not its second.

**Tests.** `FleetTest.lapsesThatMostInstancesShareEjectNone`, seen failing before. The first instance that lapses twice before most others do once is still replaced, so `HugeDirectoryIT` and `SparePoolIT`, which compare pids, can still fail on a starved machine.
