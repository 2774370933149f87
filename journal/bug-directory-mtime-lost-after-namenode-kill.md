# Directory times were not those of committed changes

**Found by** the namenode's tester and the tester who checked histories, with `directory-mtime-lost-after-namenode-kill` and `split-directory-time-advances-without-change`.

**Symptom.** A namenode's crash after a rename replaced an mtime that had been set later. An aborted step advanced its directory's time, an mtime set during a rename hid that rename, and a split directory's time ran on for 250 ms.

**Cause.** An intent stamped its directory when it went in doubt, and again when it was recovered. Split directories reported a time ahead so that one fragment could answer alone.

**Fix.** The decision stores its time. A committed intent applies the later of that and the directory's time, which it pins in the cache or, after a recovery, reads first. A reader of the time waits for the intents that were in doubt at its arrival. A split directory asks all fragments, and returns the entry that belongs with that time.

**Alternatives and mistakes.** Asking the fragments again whenever the entry had changed took 5.9 s under 64 loops of chmod. The new field made fsck, which compared whole decisions, report a false orphan during a rename; `ChaosIT` showed that, and the fleet's developer fixed it.

**Cost.** A frozen coordinator of a rename, or a lost owner of a fragment, delays a directory's stat until its takeover.

**Test.** `DirectoryTimeScenarioTest` and `ContentionScenarioTest.timeOfASplitDirectoryIsNotOlderThanItsMode` failed before the fix. The scripts pass on a real cluster.
