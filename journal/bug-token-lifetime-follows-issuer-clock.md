# A token's lifetime followed the issuer's clock

**Found by** the tester of access control.

**How it showed.** A token of 2 s, issued with a clock a year ahead, was valid for a year.

**Cause.** The expiry came from the local clock, but is judged by the coordinators' median.

**Fix.** `token issue` asks the coordinators for their median. If none answers, as before a first start, the local clock is the only one.

**Failed attempts.** Not built: an issue time in the token, refused while it is in the future. The token would become valid a year later, and a clock seconds ahead would give tokens that fail at first.

**Cost.** Up to 5 s if the coordinators are silent.

**Tests.** `SecurityCommandsTest.lifetimeCountsFromTheCoordinatorsMedian`, seen failing before. The script passed 3 of 3 runs.
