# Owner-only local files

## Problem

After `spate cluster up`, any local account could read the Raft log, and so every name and the key of every blob. Logs and audit files in an existing
directory were readable too, and `client.properties` repeated a database password.

## Options

| Option | Verdict |
|---|---|
| Mode 0700 on the cluster's directory | Other users need `client.properties` and the content directory inside it |
| A mode at each place that creates a file | RocksDB, JRaft and the JVM's crash reports offer none |
| `umask` through the foreign function API | Would add to each namenode's start. Not built |
| **`umask 077` in both launchers, and `PrivateFiles` for directories and existing files** | Chosen. The 0700 directory also protects a node that is embedded in another program |

A directory that an operator names, such as `audit.directory=/var/log`, may belong to other programs, so only Spate's files in it change. A store node's
directory is checked to be its own first, and then changes as a whole. A mode that cannot be changed, as on a mount point of root, is logged and does not stop a node.
The collector keeps its umask, because it works in the shared content directory.
