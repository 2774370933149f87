# The whole site on separate machines

**Problem.** The site's sizes have never held together on a current version: 2.3 billion entries, 600 instances, 1,000 clients and 200 mounts, at 250,000 operations a second.

## Questions that one machine has left open

1. Do 10% cold entries of 2.3 billion hold at the full rate? One machine carried [80,000 ops/s on 10 million entries](cost-of-fixes.md#cold-entries-separate-clients-and-600-instances), which fit into its memory.
   The namespace takes 190 GB with three replicas, and the last run at that size did not finish. It needs 20 store machines for the disks.
2. Do two bursts to 600 instances finish, the return included? On 32 cores, 600 instances use the whole machine at 200 ops/s, and one of three runs never got there. The same fleet serves the stampede and the storm.
3. Do three store machines with the coordinators carry the full rate, and survive the loss of a zone at it? Three of 4 cores were [nearly full at a quarter](many-clients.md#the-quarter), because of packets that loopback does not have.
4. Do 1,000 caching clients and 200 mounts hold? Their generators alone need more than 32 cores. The quarter goes first again, after each change.
