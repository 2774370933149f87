# One coordinator won a tie between two clocks

**Found by** the platform's tester. `fast-coordinator-moves-fleet-time` and `lone-coordinator-refuses-valid-token` show the same kind.

**How it showed.** With one coordinator down, another restarted 30 days behind, and expired tokens worked. One that ran 4% fast moved timestamps ahead for good. One that started alone, a year ahead, refused valid tokens with a final error.

**Cause.** A tie was broken by the process's own previous median, which a restart loses and a fast clock advances. Namenodes adopted each single grant's median. Before the first median, the local clock judged tokens.

**Fix.** The slower clock wins unless it is over 1 s behind a lower bound of the median, which heartbeats and renewals carry. A namenode expires tokens by the latest median of a majority's grants. Without a majority, a coordinator advances fleet time at 95% of its own rate. Without a median, a server closes a token's connection without a refusal.

**Failed attempts.** Namenodes first reported the latest of the majority's medians as their lower bound. That spread a lone fast coordinator's lead of 2.7 s; they now report the earliest. Feeding a lone coordinator's time from the times that instances return to it accumulated 1.4 s a minute. Running fleet time slow while it leads was not built, because clients' estimates would run ahead of it.

**Cost.** In a tie, a clock that runs slow is followed. Coordinators that cannot reach each other lose up to 5% of the time until they can.

**After a start of all servers** two disagreeing clocks give no evidence. Until a majority of clocks has agreed once, a coordinator's grants carry the distance to the faster clock as a margin. A token that expires within it is neither accepted nor refused. So one clock that is far ahead now stops the holders of tokens until the third coordinator answers or the clock is corrected; that case cannot be told from one that is far behind. `wrongClockDecidesOnNoTokenAfterAStartOfAllServersButOneCoordinator` and `AuthenticationTest.judgesOnlyTheTokensOnWhichTwoClocksAgree` fail without the margin. On a real cluster with two coordinators, an expired token waited, and was refused once the third ran.

**A regression of that margin**, found by the tester of the fleet's fixes with `restarted-coordinators-block-valid-tokens`: a restart forgot that the clocks had agreed, so restarting both running coordinators blocked all tokens although the namenodes knew the median. Heartbeats and renewals now carry that fact with their lower bound. `restartsOfBothRunningCoordinatorsDelayNoToken` failed before. The script passed 1 of 1 runs.

**Tests.** Seen failing before: `OutlyingClockScenarioTest.coordinatorThatRestartsWithASlowClockRevivesNoToken` (three coordinators, and a sole one), `fastClockIsIgnoredWhileAnotherCoordinatorIsDown`, `fastClockOfALoneCoordinatorAccumulatesNoLead`, and `AuthenticationTest.serverWithoutAMedianClockNeitherAcceptsNorRefusesAToken`. Each script passed 3 of 3 runs.
