# Metrics and the status page

**Problem.** Up to 600 namenodes live for at most 15 minutes each, and must start fast and stay small. The options
were compared by reasoning, not measured.

| Option | Verdict |
|---|---|
| An exporter in each namenode | More classes and threads at each start, service discovery, and new series for every instance |
| A push gateway | One more service to run |
| The assigner exports the load reports that it already gets for autoscaling | Chosen: no cost in the namenode, and a fixed set of series |

The price is that a report carries a p99 and no histogram. Percentiles cannot be merged, so groups show their
slowest instance, under that name.

The coordinator also grants leases, so its endpoint does nothing between requests, shares one sample among all
viewers, and leaves the plots' history to the browser.

Hot directories are paths, which permissions protect, while the listener is open to every local user. The page
therefore asks for a superuser's token, which the transport's own handshake verifies.

**What the first real screenshot showed.** Read p99 was always 0: the namenode took any request with a sequence
number for a write, and the client numbers reads too. Tests had only checked that the field existed.
