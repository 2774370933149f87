# A failed start discarded the proof of a clean stop

**Found by** the store's tester, with `store-second-clean-stop-blocks-empty-disk`.

**Symptom.** `cluster up` failed on a damaged directory. After that directory was emptied, every `cluster up` failed and asked for `store vouch`, although no node had crashed.

**Cause.** A start consumed the marker of the clean stop, and only a recovered replica wrote a new one. A SIGTERM during the start, before the shutdown hook existed, lost it too.

**Fix.** A replica that never had a floor writes the marker again, with its start listed as idle. Peers record 33 starts of each node, and the disk is current if only idle starts follow the marker's.
The hook is now installed before the start. The script still failed with that, because a failed `cluster up` killed the other nodes; it now terminates them.

**Rejected on paper.** Accepting any listed start as the previous one lets an old copy prove itself by one idle start. Listing a start as idle when it begins lets a copy of that moment pass after the real disk has committed.

**Tests.** `OldDiskTest.cleanStopStaysProvenThroughStartsThatNeverRecovered` fails without the fix. `oldCopyIsNotProvenByAStartThatNeverRecovered` guards against the first rejected design.
