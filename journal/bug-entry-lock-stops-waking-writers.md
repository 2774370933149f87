# An entry's lock stopped waking its writers

**Found by** the namenode's tester, with `entry-lock-stops-waking-writers`.

**Symptom.** After a race of directory renames, every later conflict on the entry took 2 s.

**Cause.** A run that was woken for one entry and wounded the holder of another was woken for that too, and forgot to end its first turn.

**Fix.** `LockSet` keeps all woken keys.

**Test.** `ContentionScenarioTest.lockWakesItsWritersAfterARaceOfDirectoryRenames` failed before the fix. The script passes on a real cluster.
