# Steady chowns of linked files starved a recursive delete

**Found by** the author of [the rule](bug-recursive-delete-refuses-own-hard-link.md) for over 20,000 own links in other users' sticky directories, in the simulator.

**Symptom.** Such a delete did not end while a superuser kept changing the owner of any file with several names.

**Cause.** The delete needs one whole visit under the same watch id of the root, and each chown removed that id at once.

**Fix.** The root's owner keeps a new id for twice the duration of the delete's previous visit, and the lack of one for 100 ms, so that the two take turns.
The hold is in memory and decides nothing: the delete still compares the id.

**Alternatives.** A list of the changed inodes in the root would grow without a limit. Announcing a chown to each waiting delete needs a registry of those. Neither was built.

**Cost.** During such a delete, a chown of any linked file waits for up to 10 s. A visit of over 10 s can still be restarted: `deletesManyOwnLinksAfterLongVisitsWhileALinkedFileChangesOwner` is the expected failure.
It passes without that limit, but then an outage during a visit would block chowns for twice its length afterwards.

**Test.** `RecursiveDeleteScenarioTest.deletesManyOwnLinksWhileAnUnrelatedLinkedFileChangesOwner`, which was an expected failure, fails with a hold of 0.
