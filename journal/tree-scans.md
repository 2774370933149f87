# Scanning trees for `du` and `find`

**Problem.** `spate fs du` of a million files in 150,000 directories took 912 s on six busy cores, because it listed one directory at a time. A backup read the same rows in 4.2 s.
There was no `find`, and Hadoop's content summary had a walker of its own.

| Option | Verdict |
|---|---|
| Many `LIST` requests at once | Rejected on paper: each resolves its path and fills the cache with the tree, at a client's priority |
| Scan all partitions, and join by parent id | Rejected on paper: its time depends on the whole namespace, and permissions need the join |
| A namenode drives the walk | Rejected on paper: its state dies with the instance, and a slow reader needs flow control |
| **The client queues directories by partition, with signed tickets** | Chosen. A request has up to 128 directories or 4,096 rows |
| **The owner also descends within its partition** | Added later. I first thought that the client's batches made it needless, but with 8,192 partitions they hold few directories, and the client's event loop took three times the CPU time of its walk |

- **Tickets** replace path resolution, which would cache and share every directory. Signing and verifying took 6% of a namenode's samples. They last 5 minutes, and the client renews one by its path.
- **Globs run in the client.** On the event loop, one page of long names and a hostile pattern would take a large part of a lease.
- **Output is unordered.** An ordered walk with bounded read-ahead fills its buffer with distant siblings, and then runs serially through the first large subtree.
- **A store read alone is wrong** after a rename between partitions, whose reply precedes the resolution of its intent. A scan waits for the intents in doubt.

## Measurements

`spate import --bulk --synthetic files=1000000,directories=150000`, 8,192 partitions, and two namenodes. The whole cluster and the client shared four cores with another load, and the host withheld about 40% of their time.
That inflates the CPU times too, and the load differed between the rows, so they show no more than a direction.

| | `du -s`, first run | Later runs | `find`, later runs |
|---|---|---|---|
| In reclamation's queue, with a fifth of the loop | 66 s | 29 and 35 s | 35 and 39 s |
| Its own queue with half of an idle loop, one parse per row, output in blocks, C2 in the client | 44 s | 16 and 21 s | 17 to 23 s |

In the best run of `du`, the namenodes used 8 s of CPU time, the store 11 s and the client 11 s, so the four cores were the limit.
The first version also earned time from a burst's mutations, as reclamation does, which is backwards for a scan.
One store read per directory is half of the store's samples, most of it in creating and positioning an iterator. A read of several ranges would share that.

On a 32-core machine with some steal, `du` of that tree took 4.3 to 5.0 s in the least disturbed run, against a target of 3 s. That run began before the descent within a partition was added, whose gain has not been timed.
