# Live writers expired after a refused token or an outage

Found by the clients' tester. `close` gave `ID_MISMATCH`. The tester also once saw 63 of 600 writers expire after a store outage.

**Cause.** Any refusal ended a writer's renewals. The collector noticed an outage only if it outlasted `client.deadline`, and a namenode
applied the age limit when a delayed request finally ran. Writers were renewed one at a time.

**Fix.** Only `NOT_FOUND` and `ID_MISMATCH` end renewals, and 64 run in parallel. A pass fixes its cutoff at its start, and `ExpiryClock`
counts the time between two passes as at most a quarter of the timeout. The run with 600 writers was not repeated; the test has a gap of a
whole timeout between two passes.

**Cost.** A dead client expires after at least four passes, which matters only if `content.lease.timeout` is under four collection
intervals.

**Test.** `ContentOutageIT.keepsWriterThatCouldNotRenewWithItsToken` failed before the fix and passed after it. On the real system,
`writer-expires-after-token-replacement` passed 3 of 3 runs.
