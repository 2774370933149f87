# An append beside a write at an offset overwrote another client's append

Found by an earlier reading of the code and, in the reverse order, by the mount's tester. A closed append of another client disappeared.

**Cause.** `PendingEdit` turned appends into writes at the size that the client had last seen.

**Fix.** An edit has only appends or none, and a switch publishes first. Two cases need no publication: an append after `truncate`, which
has set the size (`put -f` relies on that), and a deleted file. After a failed write the switch fails, because it would publish a file with
a gap. Staging both kinds as parts of one publication would keep them atomic, but needs a view of several edits; it was not built.

**Cost.** One commit for each switch, and the earlier changes become visible before `close`.

**Test.** `ConcurrentWritersIT.keepsOtherAppendWhenWriteFollowsAppend`, `keepsOtherAppendWhenAppendFollowsWrite` failed before the fix and
passed after it. On the real system, `write-after-append-overwrites-other-append`, `append-after-write-overwrites-other-append` passed 3 of
3 runs each.
