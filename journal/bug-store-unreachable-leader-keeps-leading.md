# A leader behind a blocked port kept its shards

**Found by** the store's tester, with `store-unreachable-leader-keeps-leading`.

**Symptom.** With packets to one node's port dropped, none of 64 writes finished in 30 s.

**Cause.** Appends and their results travel on the leader's outgoing connections, so it kept its quorum, and followers redirected clients to it.

**Fix.** Peers send their heartbeats to the node's port. A leader that receives none for eight election timeouts, while both followers answer its appends, hands over. That needs no new message.

A leader that its peers still reach is [bypassed](partial-partitions.md) instead.

**Test.** `UnhealthyNodeTest.leaderThatNoPeerCanConnectToHandsOver` fails with the handover removed.
