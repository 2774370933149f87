# A fleet never started on a machine where every start was slow

**Found by** a reading of the code, for a `cluster up --instances 2` that had one namenode after 122 s.

**How it showed.** In the simulator, with starts of 45 s or 70 s, a fleet of two never got an instance back.

**Cause.** A start was ended after 20 s if its replacement needed the room, and after a minute in any case. The replacement was as slow.

**Fix.** A starting process is not ended before twice the age of the last one that renewed or was ended, within 20 s to 5 minutes.

**Cost.** After repeated hung starts, the next hung one holds its room for up to 5 minutes. One quick start restores the 20 s.

**Test.** `SlowInstanceScenarioTest.fleetRecoversOnAMachineWhereEveryStartIsSlow`, seen failing before. It was not shown on a real cluster.
