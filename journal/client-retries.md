# When a client resends

**Problem.** A frozen owner must stall a client for at most 600 ms, so silence has to cause a resend after about 200 ms. A slow
server is silent too, and only the reply to the latest attempt counts (E2), so each needless resend discards work.

**Design.** Timeouts and backoff are functions of the operation's age. One scan every 10 ms replaces a timer per attempt.
A direct client tells the two cases apart: an owner that answers other requests is slow, not frozen. A light
client cannot, because its relay answers in both cases, so it depends on the retry budget.

**Tried.** `SessionTest.boundsResendsToASlowServer`: 50 operations/s, each answered after 700 ms, in virtual time.

| Without budget, an attempt that timed out | Attempts per operation, light client |
|---|---|
| is resent after one backoff interval | 4.1 |
| keeps waiting for 1 to 2 s (chosen) | below 1.5 |

Credits decay with a half-life of 5 s. Otherwise each of 40,000 quiet processes would save enough for a storm.

**Wrong guess.** "A responsive owner has the request queued" was false during a takeover. The new owner forwarded requests to the frozen one
until its handoff request timed out, and those requests then waited for the 2 s forwarding timeout. A trace of the slow
operations showed an attempt sent to the right owner at 270 ms and answered at 1,500 ms. With `chaos run random --faults freeze_instance` on an overloaded machine:

| | Median stall | Longest |
|---|---|---|
| Before (9 pauses of up to 1.5 s) | 685 ms | 1,619 ms; 2,872 ms for a pause of 6 s |
| The new owner closes the silent connection, which fails them (12 pauses of 1.5 s) | 436 ms | 790 ms |

**Redirects.** The id after a redirect is derived from the previous id, not drawn afresh. With fresh ids, resuming one request twice
would follow its stored redirect to two different ids and run the mutation twice.
