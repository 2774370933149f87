# Open: a waiter for a range starves

The second tester of the mount's fixes showed a holder overtaking a waiter for 15 s. A file has one reservation, which an older waiter for another range keeps. No fix was tried. `LockScenarioTest.keepsFreeRangeForItsLongestWaiter` is expected to fail.
