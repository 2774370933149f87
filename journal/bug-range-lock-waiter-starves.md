# A waiter for a range starved

**Found by** the second tester of the mount's fixes.

**How it showed.** A holder overtook a waiter for 15 s.

**Cause.** A file had one reservation, which an older waiter for another range kept. The holder of any other range was exempt from it too.

**Fix.** The longest waiter for each distinct lock has a reservation, up to the 64 oldest. It excludes later requests only while it could be granted, so no holder needs an exemption. The field became repeated, which keeps the stored bytes.

**Cost.** Three commits a second for each reservation.

**Test.** `LockScenarioTest.keepsFreeRangeForItsLongestWaiter`. As an expected failure it had released only the first byte, so no fix could pass it; it now releases both. `keepsFreeRangeFromHolderOfAnotherRange` covers the exemption. Both fail with a limit of one reservation and the exemption restored.
