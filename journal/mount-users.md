# One mount for all users of a node

A second Unix user was refused, so a node needed a mount per user.

| Option | Verdict |
|---|---|
| The mount acts as a superuser and the kernel checks | Every node would hold a superuser's token, and the audit log would name no user. |
| The mount holds each user's token | Batch jobs have no step at which to supply one, and each user would need connections to the fleet. |
| Each request names its user, and the token allows that | Chosen. The namenode checks as it does for any client. |

As with NFS, root on a node can act as any ordinary user. It is not a superuser unless the token says so.

The plan was to let only the namenode check permissions. But the kernel opens a FIFO or connects to a socket without
any request, so every user could have read another's FIFO. A shared mount therefore has `default_permissions`, and the
kernel fetches the attributes of each path component after its lookup. A stat at depth 8 took 6.4 to 11.0 ms against
3.8 to 5.0 ms on a private mount (three alternating runs, load average 30). An attribute timeout of one clock tick
would remove that, but lets `fstat` be stale. A leased cache is the way to remove it.

## Unknown accounts and groups

A mount that could not resolve a uid stored it in decimal, and the same user on other mounts, under their name, could not read the file. Failing on NSS errors is not enough,
because an outage can look like a missing account, and refusing every uid without an account would exclude containers. A request therefore also carries the decimal ids as aliases.

A request from outside the mount's PID namespace has pid 0, so `/proc` cannot supply its groups. `getgrouplist` would miss the groups that a batch system or `--group-add` sets.
The kernel has checked the real groups by then, so the request tells the namenode to accept group rights. A mount token could already claim any group except root.
