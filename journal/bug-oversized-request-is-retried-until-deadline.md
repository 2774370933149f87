# Bad input hung the client

**Found by** the tester of access control. Also `long-client-deadline-hangs`.

**How it showed.** A request of 70,000 bytes closed a shared connection at each attempt, until the deadline. `client.deadline=999999d` threw on the event loop for ever.

**Cause.** The client checked no size, and settings had no range.

**Fix.** A session refuses a request over its credentials' frame limit. A resumed request is exempt, because it may have run. Settings refuse durations over 100000d, a retention of 0, empty address lists and ports over 65535.

**Cost.** The usable size is 128 bytes below the frame limit.

**Tests.** `SessionTest.oversizedRequestIsRefusedWithoutAnAttempt` and `SettingsTest`, seen failing before. Each script passed 3 of 3 runs.
