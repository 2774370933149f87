# Online imports had no fence

**Found by** the tester of the operator's tools, with `import-abandon-deletes-owned-sources`. `--abandon` beside a running `--own-source` import made
the collector delete 32,822 of 60,000 source files. `overlapping-imports-split-hard-links`, `interrupted-abandon-alters-mtimes` and a second tester's
`superseded-online-import-overwrites-later-writes` have the same cause.

**Cause.** Nothing stopped the first command. It adopted files behind the walk that disowns them, created a linked file under another name than its
rival, or woke up and overwrote finished files. A resume also skipped the subtrees whose mtimes an interrupted `--abandon` had changed.

**Fix.** `ImportLock` takes an advisory lock of the top directory's id, and every mutation and content commit names its session. A later command
closes the holder's session. `--abandon` first changes the marker, which a resume refuses. A superuser now needs no handle to lock, because a
directory has none with rights.

**Alternatives and cost.** Refusing the later command would make each resume after a kill wait 15 s for the session. That wait remains only for
another superuser, who may not close the session. Each mutation reads the cached session row; not measured.

**Test.** `ImportFenceIT` (with `stopImport` as an empty stub) failed before the fix, and passes with it.
