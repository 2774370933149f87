# A renamed open file lost its writes after an outage

Found by the tester who checked recorded histories. `write`, `fsync` and `close` on a mount succeeded and stored nothing.

**Cause.** The first request that read a forwarding record deleted it. If that reply was lost, the client used a `stat /` to decide that the
request had expired, and then took `NOT_FOUND` for a deletion.

**Fix.** Reading a record changes nothing. Records that merely stay form a cycle after A to B to A and a delete, so each rename raises the
writer's `move_count`, and a record up to the count in the request is ignored. Records of earlier formats have no count and are still
consumed. The key of a record depends on the writer's expiry, which now advances in whole steps, so that a lost renewal does not hide it
(read only; no test). A file that lacks the writer gives `ID_MISMATCH`.

**Cost.** A record of about 100 bytes plus the path stays for up to 30 days after each rename of an open file, and so after each upload.

**Test.** `WriterRulesTest.forwardsWriterAgainAfterLostReply` failed before the fix and passed after it.
`ConcurrentWritersIT.reportsDeletionAfterRenameCycle` guards against the cycle. The rename in `ContentOutageIT` did not hit the race on the
old code. The script passed 3 of 3 runs.
