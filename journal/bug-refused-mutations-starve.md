# Refused mutations starved behind new ones

Found by the tester who checked histories, as a lead: with `namenode.pending.max=24`, some light clients' mutations took 50 to 70 s.

**Cause.** At the bound every mutation was refused alike. A refused client backs off for up to 2 s, while one that was just served sends its next
request at once and takes the slot. Direct clients starved too.

**Fix.** The bound grows with a mutation's age, by half at 6 s.

**Measurements.** In the simulator, 300 clients created and renamed files for 60 s on 3 instances with that bound and a store latency of 20 ms. The slowest
operation took over 50 s, against a mean of 0.9 s. With a bound that grew by three quarters at 6 s it took 5.4 s. That was lowered to a half, to leave more room for reads.

**Cost.** Under sustained overload an instance holds up to half as many mutations more.

**Test.** `OverloadScenarioTest.refusedMutationsDoNotStarveBehindNewOnes` failed before the fix. The tester's run on the real system was not repeated.
