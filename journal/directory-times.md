# One mtime for a directory

**Problem.** Creating a child advanced a directory's mtime only on the mount, which made a second request. The other interfaces returned the creation time.

| Option | Outcome |
|---|---|
| Write the parent's entry with every child | A second partition and an invalidation of every sharer of the parent, per create. Rejected on paper. |
| The owner of a listing asks its peers | One client round trip, but a read that waits for up to 1,000 peer calls inside a namenode. Not built. |
| The client asks, in parallel for a page (chosen) | No change to the servers. The load generator does not pay. |

[The measurements](earlier-measurements.md#directories-and-links) have the cost. A caller that does not need the times gets 0, never the stored half of the value.

A subdirectory can leave between its page and the request for its time. Dropping it, as `ls` does, would break the atomic page: a directory renamed within
the page would have neither name. The client fetches the page again and keeps the times that it has by id, so a further attempt asks only for new subdirectories.
After eight attempts the time is omitted.

## Split directories

The time of a split directory takes a request to each fragment, which the waiting readers of one instance share. A client chose the fragment by its session, so few readers met.
Those requests were half of the peer messages of `spark-v1`. All clients now choose by the directory's path.

In the simulator, at 20,000 operations/s from 12 sessions on 12 instances with `namenode.split.rate=100`, one run each:

| Fragment | Time requests per operation | Peer messages per operation | Time read, p99 in ms |
|---|---|---|---|
| By session | 0.259 | 1.14 | 37 |
| **By path** | 0.093 | 0.81 | 40 |

A reader now usually waits for the query in flight before its own, which took the p99 of all reads from 26 to 33 ms. In return the queries of a directory no longer grow with its clients.
One instance answers all time reads of a directory, as for one that is not split.
