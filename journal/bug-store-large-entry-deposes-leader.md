# A large entry on a slow link deposed its leader

**Found by** reading, while the store's Raft was written. It has no script, and was shown only in a unit test.

**Symptom and cause.** A leader resigns after 1.6 s without responses. All responses wait behind a large entry, so one that takes longer to transmit cost the leadership of every shard on that connection.

**Fix.** The silence does not count while the transport allows for such a transmission, at 16 Mbit/s.

**Cost.** A leader that is cut off with a 12 MiB entry in flight resigns up to 6 s later. Its followers elect another as soon as before.

**Test.** `LeaderTest.keepsLeadingWhileALargeRequestIsInTransit` fails if the silence counts.
