# A token's lifetime followed the issuer's clock

**Found by** the tester of access control.

**How it showed.** A token of 2 s, issued with a clock a year ahead, was valid for a year.

**Cause.** The expiry came from the local clock, but is judged by the coordinators' median.

**Fix.** `token issue` asks the coordinators for their median. If none answers, as before a first start, the local clock is the only one. The token then also has a start, a minute before that clock's time, and is refused earlier with a message that names the cause.

**Failed attempts.** Not built: refusing to issue without a coordinator, which would break a first start and a restore. A token from a clock that is a year ahead still becomes valid a year later, for its lifetime and a minute. No server can know when it was issued.

**Cost.** Up to 5 s if the coordinators are silent.

**Tests.** `SecurityCommandsTest.lifetimeCountsFromTheCoordinatorsMedian` and `clockThatIsAheadLengthensNoLifetimeWithoutCoordinators`, seen failing before. The script passed 3 of 3 runs.
