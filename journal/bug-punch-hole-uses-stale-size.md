# Holes and truncations used a stale size

Found by the testers of the mount and of the clients. A hole missed new bytes or extended a truncated file, and two HDFS truncations left
zeros.

**Cause.** The client clipped the hole to its own copy of the size, and both edits set `min_size`.

**Fix.** A hole is sent whole and may end after `min_size`. HDFS truncations use `OpenFile.limitSize`, which sets none.

**Test.** `ConcurrentWritersIT.punchesHoleWithinCurrentSize`, `holeDoesNotExtendTruncatedFile`, `hdfsTruncationDoesNotExtendTruncatedFile`
failed before the fix and passed after it. On the real system, `punch-hole-uses-stale-size`, `punch-hole-extends-truncated-file`,
`concurrent-truncates-extend-file-with-zeros` passed 3 of 3 runs each.
