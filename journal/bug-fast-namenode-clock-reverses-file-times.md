# Later files were older

**Found by** the platform's tester (also `coordinator-restart-reverses-file-times`), and the history's tester (`delayed-grants-lose-directory-mtime`).

**How it showed.** A file that was created after another was acknowledged had an earlier time: with one clock 4% fast, after a restart of all coordinators while fleet time led their clocks, or with a slow link to them. The last also lost a directory's set mtime.

**Cause.** Each namenode extrapolated its best sample at its own rate. The order relied on all errors being shorter than a commit.

**Fix.** Time is a register on a majority. A request follows fresh grants, which are the read. A mutation's reply waits for a renewal that carries its time, which is the write, in parallel with the commit. Between samples, both sides advance at half rate, so the exchange accumulates no lead and a restart's silence covers a sample's age.

**Cost.** Up to one more renewal per mutation.

**Tests.** `OutlyingClockScenarioTest.laterFileIsNotOlderWhileAClockDrifts` (failed before for a fast instance and a fast coordinator) and `laterFileIsNotOlderWhenCoordinatorsRestartBehindFleetTime` (failed before). The first two scripts passed 3 of 3 runs, and the third 1 of 1.
