# Refused commits stopped reads

**Found by** the PostgreSQL tester, with `postgres-handoff-under-refusal-stops-reads`. Replacing a namenode made its partitions unreadable. In
`postgres-refused-commits-stop-reads`, fsck and backup found no leader.

**Cause.** The owner released a partition that its successor could not claim, and a draining owner was stopped after 30 s anyway. A refusing node
reported itself as recovering.

**Fix.** A successor asks for a handoff only after a claim that changes nothing has succeeded, and forwards to the owner until then. A draining
instance stays while it owns a partition. The store node keeps its role, and reports the refusal as a detail; only the script shows that part.

**Cost and limits.** One more store write for each handoff. A namenode that dies during the refusal still has no successor, because a claim must be
durable.

**Test.** `RefusedCommitsScenarioTest` failed before the fix, and passes with it.
