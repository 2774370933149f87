# Release history

This is the full list of changes and fixes, as each version recorded it. [The changelog](../CHANGELOG.md) has what a user needs to upgrade.

## 0.2.0

### Upgrading

- The wire protocol is at version 5, so there is no rolling upgrade: follow [the upgrade steps](../docs/deployment.md#upgrade-from-an-earlier-version). The steps of each skipped version below apply too.
- The store, embedded or PostgreSQL, becomes format 5 at its first start, without rewriting rows. New backups have format 5, so give `spate backup` a new directory. Earlier versions refuse both.
- An upgraded cluster has no [trash](../docs/trash.md) until you run `spate trash set / --retention 1d`. A new one keeps deleted files, and their space, for a day or for an explicit `content.retention`.
- Remove `--cache-timeout` and `--directory-cache-timeout` from `spate mount`. They could give stale answers, and are now refused as unknown. On machines that are never paused, set `client.cache.mode=leased` instead.
- New files of up to 4 KiB take space in the store and in each generation of a backup, instead of `content.directory`. [Allow for that](../docs/contents.md#small-files) on the store nodes' disks.
- A mount [waits through an outage](../docs/mount.md#outages) instead of failing calls after two minutes. Set `client.deadline` to get `EIO` as before.
- Remove `lease.strict`, which had no effect, from your configuration files. It is now refused as unknown.
- A WebHDFS `RENAME` that is refused, and a `DELETE` of `/`, give an HTTP error instead of `{"boolean": false}`. Hadoop's WebHDFS client then throws where it returned false, so catch its `IOException`. `spate://` is unchanged.
- `backup` and `fsck` keep their hold on the collector in the store, because NFS could lose their file lock. After a `SIGKILL` or during a pause, it lasts for `content.lease.timeout`. `CollectionLock`, `BlobStore.isCollectionSuspended` and `selectRetainedFiles` are removed: delete your overrides, since every `BlobStore` is now protected.
- Remove `namenode.store.reads.max` from your configuration. It had no effect, and is now an unknown setting.
- Leave one free block in `content.directory` for the first start of the collector, which replaces `collection.lock` by the directory `deletions-*`. All of `content.directory` must be one file system. `BlobStore.beginDeletion` now returns a `Deleter`. `GarbageCollector.setScanDelay` is removed, because a pass no longer visits every partition: delete the call. `WritableBlob.appendGap`, which was never called, is removed: delete your override.
- A mount tests the kernel on a temporary mount, so `java.io.tmpdir` must be writable.
- A mount keeps its copies of [mapped pages](../docs/mount.md#shared-mappings) in `TMPDIR` instead of its heap, so a large mapping no longer exhausts that. Give it a local `TMPDIR` with space for the mapped files. `msync` now includes a store beside another thread's page fault, and with a writable mapping its time grows with the file's cached pages.
- The kept writes of a failed `close` no longer overwrite a rerun in place. They are discarded, and the job's next change fails, if another client has changed the file's contents, even in other bytes.
- Writable descriptors bypass the page cache, so readers no longer get misplaced appends, and `O_RDWR` reads fail under a lost lock or on a cut-off mount. Each such read costs a request: open with `O_RDONLY` for many small reads. A caller that the mount cannot trace needs `O_APPEND` and `O_SYNC` in its `open`, or `fsync`, to keep a synchronous append of over 1 MiB whole. Its `O_RDWR` descriptors stay cached. A read by io_uring into a shared mapping needs `O_RDONLY`, or it can lose bytes.
- After restoring a PostgreSQL database to an earlier time, delete `postgres-timeline-*` in every store node's data directory. Nodes now refuse a primary that lacks acknowledged commits.
- If `content.directory` has blobs of 0.1, [give them to its owner](../docs/contents.md#format), so that their uploaders cannot alter them.
- If the first preview wrote to adopted files, run `spate fsck` before you copy or rewrite them: it [cannot find a lost extent](content-rules.md#lost-extents) in a copy, or in a file that an earlier version has rewritten.
- After a salvage by an earlier version, read the names that the next one prints: it can remove the name of a never-written file whose id was reused.

### Changes

- Servers can have [zones](../docs/deployment.md#zones), over which replicas, instances and spares are spread. `spate store rebalance` applies them to an existing store, `spate status` names what would not survive the loss of one, and `spate chaos run zone` tests it.
- The replicas of a store node that has been silent for ten minutes are [rebuilt](../docs/store.md#rebuilding-a-lost-node) on the other nodes. Before a longer maintenance, raise `store.rebuild.delay`, or run `spate store rebalance` afterwards.
- Each store node [verifies its files](../docs/store.md#the-background-scan) once a day, and repairs damaged rows from a peer. `spate store status` exits with 1 while a damaged file is in use.
- `spate backup --shard I/N` [divides the contents among machines](../docs/backup.md#several-machines). The collector goes on with its backlog during a backup.
- A store node that only the namenodes cannot reach is [bypassed](../docs/store.md#failures) through a follower. `spate chaos run random` injects [partial network partitions](benchmark-details.md#partial-network-partitions).
- `spate fs find` is new. It, `spate fs du` and the content summary of Hadoop and WebHDFS [scan a tree in parallel](../docs/commands.md#scanning-a-tree) on the servers. `du` has `-c` and `-0`, and prints siblings in no fixed order.
- [`spate trash`](../docs/trash.md) lists, restores and purges what was deleted or replaced through any interface.
- A client and the servers poll on idle cores while that client sends its calls one after another, which shortens them. `transport.poll.window=0ms` turns that off in a process.
- [Large files](earlier-measurements.md#file-contents) are encrypted, hashed and read ahead on several threads, and a process's descriptor limit no longer limits its open files.
- A mount [keeps a file's pages](../docs/mount.md#cached-pages) across opens. In the mode `leased`, an open file shows another client's write at once, and costs no request while it is idle.
- A mount's own compaction no longer drops mapped pages, which could lose a direct read into them. SIGTERM no longer leaves a mount's pins.
- A file that is written through a mount takes [two commits](mount-rules.md#commits). A user's concurrent changes share the publications of their open files, and their appenders of one file share a writer, whose first open is the only one in the audit log.
- Concurrent jobs of one user on a mount no longer wait for each other's writes: beside other changes, an isolated write is [published before it returns](../docs/mount.md#consistency).
- `df -i` on a mount shows the number of entries.
- One user's equal shared [locks](../docs/mount.md#locks) on a mount count as one towards a file's 4,096, so every worker of 1,000 mounts can hold one.
- A mount serves [metrics](../docs/observability.md#prometheus) on `mount.metrics.port`, and warns a week before its token expires.
- A mount [caches names and attributes](../docs/mount.md#cached-names-and-attributes) in its process and in the kernel, and is never stale. Its first line states the cache mode. `security.*` attributes other than `security.capability` give `EOPNOTSUPP`.
- Clients can [cache](../docs/client.md#cache) metadata under a lease, with `client.cache.mode=leased`. By default only a mount on the coordinators' machine does. `spate chaos run mounts` freezes and kills mounts.
- The mount [starts from fstab or `spate-mount@.service`](../docs/mount.md#mounting-at-boot), has the [options](../docs/mount.md#options) `ro`, `noexec` and `subdir`, and replaces a killed mount. It no longer covers a running one.
- `spate bench run tasks` runs a workflow engine's tasks as processes [through mounts](../docs/benchmarking.md#tasks-through-mounts) of any file system, and `bench/compare-mounts.py` compares Spate with CephFS. Reports have `commits_per_operation`.
- [Files of up to 4 KiB](../docs/contents.md#small-files) are in the store. Writing one needs no fsync by the client, and reading one takes one request.
- A saturated store no longer starves light sessions, and refused steps between namenodes [back off](invariants.md#overload). A namenode's heap gets huge pages in the kernel's `madvise` mode too.
- Hadoop's globs, content summaries and recursive `listFiles` overlap their requests, and a glob with a literal prefix lists only that part of its directory.
- A new `cluster up` trains its namenodes once the AOT cache exists, and such a training is shorter.
- An event loop's utilization, in `status` and the metrics too, includes its waits for a core. The fleet [scales](../docs/autoscaling.md) on offered load, a shortage ends a probation, and an untrained spare takes its share gradually.
- A cold path takes one store read for all its names in a partition. A directory is also [split](invariants.md#hot-directories) if it is hot together with others, or if tasks keep starting in it.
- After its first page, a listing of files uses pages of up to 10,000 entries, in the Java client, Hadoop, WebHDFS `LISTSTATUS` and `spate fs`.
- Deleted trees are reclaimed in batches, at a rate that follows the clients' mutations. The collector deletes in parallel, and sends a few requests per instance when idle. `GarbageCollector.collectAll` makes a whole pass.
- A busy or paused client no longer takes its own delay for a silent server, so thousands of clients in one process open about two connections each. A connection whose ping has no answer for 3 s is closed.
- [Metrics](../docs/observability.md) have replies and latencies by operation, and `status` and `top` name the busiest users and hosts. `bench` has `--faults`, and reports requests and peer messages per operation.
- A directory moves to another parent without asking the owners of its ancestors, unless it comes from a bulk import or an earlier version. `fsck` has the new problem `WRONG_RANK`, and needs 9 more bytes of heap per directory.
- Namenodes no longer renew their lease for each message. A busy client's read takes one round trip, and the coordinators' load is [capped](invariants.md#paused-machines).
- A recursive delete succeeds only once the [link counts](../docs/guarantees.md#link-counts) omit its names, and no longer after 10 s at most. With many hard links, or a large tree of an earlier version, it can outlast `client.deadline` and a proxy's timeout.
- A few concurrent writers no longer wait for the store's batch interval, and a partition has up to eight commits in flight. A slow store node hands over its shards later, and one at a time.
- A repeated `publish` to a deleted file gets its `NOT_FOUND` even while most requests time out.
- The collector no longer deletes the blobs of a deleted or overwritten file that a salvage has revived.

### Fixed

- Opening a store replica no longer takes up to a minute when its last log segment is a recycled one.
- While PostgreSQL's commits are refused, reads and backups no longer wait for new connections.
- A mount that stops after `umount -l` no longer unmounts the next file system at its mount point.
- A collector that is paused across a restore can no longer delete restored blobs, even if NFS loses locks, and no longer blocks the restore.
- On PostgreSQL, a backup whose hold ended in a failover no longer writes a manifest that lacks collected blobs.
- On the mount, a directory that another client has moved no longer gives `ESTALE` to `mv`, `cp` or `rename`, nor `EBUSY`, and no longer lists as empty after a `rename` onto its old name. With `--directory-cache-timeout`, `rmdir` and `open` succeed while another client replaces the entry.

## 0.2.0 third preview (eca71bdc)

### Upgrading

- The wire protocol is at version 4, so there is no rolling upgrade: follow [the upgrade steps](../docs/deployment.md#upgrade-from-an-earlier-version). The steps of each skipped version below apply too.
- The store becomes format 4 at its first start, without rewriting rows, and new backups have format 4. Earlier versions refuse both.
- If you have run `store salvage` with an earlier version, empty the disks that it gave up before using them again.
- If `fsck` reports `DUPLICATE_ID` or `WRONG_LINK_COUNT` after such a salvage, copy the affected files before you delete any of their names or run the collector.
- A shard that has lost two `shard-N` directories now needs `store salvage`.
- A successful mutation now has two audit lines, `PENDING` and `OK`, so the log grows twice as fast. Programs that count lines should select `"status":"OK"` without `repeated`.
- Before a rollback, stop the cluster with the new version, because older ones cannot read its process records.
- Hadoop and WebHDFS change nothing through a symbolic link, except by an `APPEND` with an `Idempotency-Key`. Replace such an output path by the target that the error names. WebHDFS lists a link to a directory as a directory.
- `gateway --allow-http` redirects to HTTPS. Add `--redirect-to-http` if clients use plain HTTP.
- The gateway serves an adopted file only if the modes of its source and directories admit the token's user (named ACL entries grant nothing). Otherwise run `spate fs rewrite`.
- An `OpenFile` that switches between appends and other changes publishes the earlier ones (one commit per switch). To keep them atomic, use only `write` at offsets. `publish` of a closed file fails.
- `fs.spate.coordinator.addresses` no longer applies to `spate://NAME/`; set it in the file of `fs.spate.config.NAME`.
- In a `/user` that all may write, an ordinary user can add only their own name. A superuser creates the other homes.
- `spate fs chown -R LINK` changes the link; write `LINK/` for its target.
- Only one mount at a time can open an LMDB environment; another gets `ENOLCK`. Read an unchanging one from many mounts with `MDB_NOLOCK` (`lock=False`).
- While a user's writes wait for space, the mount no longer lets that user remove other files. Free space with `spate fs rm`.
- A mount needs `touch`, `dd` and `unlink` on its PATH, besides `xargs` and `stat`.
- Give `spate backup` a new directory after the upgrade, and after every restore; the first backup there copies everything. It refuses a directory of an earlier format, which keeps a rollback possible, and a store with another cluster id or without writes of the latest generation.
- After a restore, restart all mounts, gateways and programs that used the cluster. Their requests now fail with `CLUSTER_RESTORED` (`EIO`); before, they could drop synced writes, serve discarded bytes and share an exclusive lock.
- If the original's secret file is gone or has changed since the backup, or the backup is from an earlier release, `spate restore` keeps tokens valid, and accepts a `secret.file` with the original's keys, only with `--keep-tokens`.
- `spate restore` into a `content.directory` that has blobs but no `spate-cluster` file, as one of 0.1 or the preview, needs `--take-over-contents`.
- PostgreSQL: commits now wait for every standby that is listed or has streamed from a listed host, also an asynchronous or stopped one, because it may have been promoted. Name those that are never promoted in `store.postgres.standby.ignored`. A namenode that dies meanwhile has no successor. If your failover stops the old primary first, set `store.postgres.failover.fenced=true`. Otherwise the first start needs a standby, and after retiring or renaming one, run `DELETE FROM spate_shard_0.standbys`. Each commit asks all hosts for their role, which adds a round trip, and each node keeps one more connection per host. The schemas get format 4.
- PostgreSQL schemas of an earlier version are upgraded only while none of its nodes is connected, and only by a node with its old data directory. If all are lost, create the empty file `postgres-formatted` in one.
- After `store salvage`, restart all clients and back up to a new directory. It refuses while a known store node is silent; repeat it if it is interrupted.
- The collector reads, once, every adopted source and 0.1 blob that lacks checksums, and sources over 4 MiB. Let its account read the sources, or pass `--skip-checksums`. Until it has, a process's first read of a source that 453971e3 adopted reads all of it.
- Finish an interrupted online import of the first preview before the upgrade. Otherwise run `spate import --abandon DESTINATION` afterwards, and import again.
- A text listing for `import` needs `--source`, in which every entry must exist, or `--trust-lines` if no name has a line break. The NUL form is unchanged.
- `import --skip-checksums` needs a read-only mount. `import --listing --source` takes owners and groups from the source, so it must run where those accounts are known, and with `--copy` refuses a listing whose files have changed.

### Store

- One old disk no longer rolls a shard back after `store add` or a salvage, and a salvaged shard reuses no id.
- A failed `fdatasync` no longer leaves a gap in the log. A start rewrites up to 16 MiB for each replica.
- A damaged snapshot, vote, log or `identity` file is named, and is never served or copied to a new replica.
- A leader with a hung disk or a blocked port hands over, and `store status` reports stalled replicas. A node starts on a full disk.
- `store replace` and `remove` can be repeated, `salvage` waits for its result, and a failed start no longer makes `store vouch` necessary.
- A salvage keeps no part of a commit, reuses no term or id of a lost earlier salvage, and does not displace a shard that has moved.
- A salvage removes the stale names of partly lost renames and corrects link counts, so that neither the collector nor a delete destroys a surviving file. Cost: it scans all entries.
- Nodes can restart while another node's disk is full. Overloaded nodes hand a shard over about three times a minute at most. A scan returns at most 4 MiB and one row.
- `fsck` and `backup` finish over a slow link, and a large entry on one no longer deposes a leader.

### Namespace

- No operation, reclamation or store outage builds a commit that halts a namenode. A cluster that such a reclamation kept crashing finishes it after the upgrade. An operation that would write over 8 MiB of metadata fails with `INVALID_ARGUMENT`.
- An ordinary user can no longer create a file with another owner or group.
- A directory's times change only when a rename, link or unlink commits, and a namenode's crash no longer replaces an mtime that was set. A split directory's times no longer run on for 250 ms. Cost: reading a directory's times waits for renames in doubt, and asks every fragment of a split directory.
- Thousands of concurrent listings of a split directory share their pages instead of stalling the fleet. Renames no longer deadlock with listings, or starve under listings or failing rmdirs.
- A listing page also ends at about 4 MiB, or earlier if its hard-linked files keep changing. Use `has_more`, not the number of entries, to find the end.
- The listing of a directory that the user may not search has only names, ids and types.
- A request older than `namenode.outcome.retention` never runs, even in an idle partition.
- Concurrent moves of each other's ancestors no longer keep a namenode busy without end. Under overload, a mutation that has been refused for seconds no longer starves behind new ones.
- A recursive delete returns once the link counts omit its names, or after 10 s. One of a tree from an earlier version always waits for that. Cost: the first hard link below a directory takes an extra commit; the `cromwell` workload used 8 to 18% more server CPU, and its writes' p99 was 2 to 3.5 times as long on a busy machine.
- A recursive delete accepts the user's own hard-linked files in another user's sticky directory. Cost: a `chown` of a linked file can wait up to 10 s for a delete of over 20,000 such files.
- Operations on over 25 split directories of a million names each no longer starve each other.
- Entries that a bulk import gave a ctime in the future follow later changes, and imported directories keep their mtime's nanoseconds.
- A symbolic link's `namespace_target` must be a valid absolute path. With an audit log, writes continue after a rename to a very deep path, and a hard link to a file's former name no longer hangs.

### Fleet and security

- A namenode that was paused together with clients or coordinators serves nothing stale and commits nothing out of order. `lease.strict` has no effect any more.
- Cost: every request, and every hop between namenodes, waits for one or two round trips to the coordinators, which need more CPU under load. A namenode that loses them stops answering at once, not after its lease.
- One coordinator with a wrong or fast clock no longer revives or refuses tokens, or moves timestamps, while another is down. A drifting clock, a slow link or a restart of the coordinators no longer makes a later file older.
- A token is checked at each request, so it stops working at its expiry, also on a woken namenode.
- While only two coordinators' clocks are known and they disagree on a token, its requests wait. A woken namenode rereads the secret file before it accepts a token. Retiring a key also closes the connections to a server that has only that key.
- A mutation that no server accepted fails definitely, not with an unknown outcome. Thousands of clients on one runtime recover after a loss of their namenodes.
- `token issue` counts the lifetime from the coordinators' time. If none answers, the token is refused until a minute before the issuer's clock's time. Other local accounts cannot block `token revoke` or `secret rotate`; the old `cluster.secret.lock` can be deleted.
- The audit log says `OK` only for durable changes, names no wrong file, and has early refusals and the arguments of truncation, replacement, times and attribute removal.
- `cluster down` and restarted invokers find their processes after a JDK update or a clock step. An interrupted or failed `cluster up` leaves none behind, and an interrupted `cluster down` leaves no invoker paused.
- An invoker that cannot start instances, or is lost or hung, no longer blocks starts or replacements, and `status` names it. A drained namenode that no invoker can end, such as one of `spate namenode`, exits by itself.
- `cluster replace-instances` includes the spares of a restarting invoker. With spares enabled it waits for an unavailable invoker, and fails at its timeout.
- The autoscaler does not grow a fleet with a queueing delay past the core count. One directory's backlog ejects no instance, a starved fleet stops moving partitions, and a start elects only one assigner. A coordinator that reaches no invoker stops being the assigner.
- A fleet starts on machines where each start takes over 20 s. Queued starts are cancelled when the desired count falls. A namenode whose read of the secret file hangs exits, instead of refusing every token.
- Invokers reread `store.addresses` for each namenode, and end their spares if it has changed.
- A client leaves a namenode that is cut off from the coordinators. Requests over 64 KiB, durations over 100000d and ports over 65535 are refused at once.
- `status` reports a full or hung `content.directory` on the machine where it runs.
- `chaos run` prints each stall over its documented bound, and fails if one exceeds it by more than `--stall-margin` (5 s). `storm` also resizes the fleet.
- To empty a machine, use `systemctl kill -s KILL`: suspended spares do not handle SIGTERM.

### Contents and clients

- A renamed open file keeps its writes through an outage. Each rename of an open file, and so each upload, leaves a small record for up to 30 days.
- An append never overwrites another; holes and HDFS truncations never use a stale size; `close` fails after any failed write; a repeated `publish` never denies its effect; a discarded edit is not sent again.
- Writers survive a late token and an outage. A writer cannot get a live blob collected (unpublished blobs of writers that died before the upgrade may stay on disk). The collector copies no adopted source.
- Every read of an adopted file is verified. Cost: a process's first read in a segment (4 MiB, or 1/512 of the source) reads all of it, a sequential read hashes three times, and an entry grows by up to 8 KiB.
- The collector adds checksums to adopted files and 0.1 blobs, so a `chmod` of a source no longer makes its file unreadable, and an altered blob is an error. `fs rewrite` no longer hides a lost extent from `fsck`.
- A pin of a newly written file needs the right to open it. Cost: 9 bytes per file.
- A write near a range that the first preview lost no longer turns its read error into zeros.
- A listing during which the token expires fails, instead of having directory times of 0 or links to directories as files. `OperationFailedException.isTokenRefused()` tells that error from a denied entry. Nor does a concurrent rename make Hadoop or WebHDFS list links as files.
- The collector survives a failed directory read.
- A backup or `fsck` no longer suspends the collection of newer files. The collector's memory for pins is bounded, and it deletes the temporary blobs of killed imports.
- In Hadoop and WebHDFS, an overwriting rename of a link onto its own target fails.
- Hadoop: `FileSystem.close` completes open streams; the trash follows no link; `skip`, an empty file's checksum and the mode of implicit directories (unless the parent is sticky) are those of HDFS.
- Retries with an `Idempotency-Key` or `resume` keep their first outcome after renames, through links, on a full disk and across `repair-time`; a keyed upload may take any time.
- The gateway verifies the token on each request (one more round trip), ends silent uploads, accepts chunks of any size, ignores trailers, refuses a future `Idempotency-Key`, and never runs a request that was cut within its headers. Downloads over 128 KiB by Python's requests, urllib3 and urllib, and by Java's `HttpURLConnection`, are chunked and have no `Content-Length`.
- `put` and `get` never replace an earlier source; Ctrl-C aborts a piped `put` (0.4 s more for each pipe); `get` syncs its copy and keeps ACLs and execute bits; uploads leave no temporary file.
- `spate fs` follows no planted link, walks trees of any legal depth, and agrees with coreutils on setgid directories, trailing slashes, `rm -f`, `touch` and `du`. `ls` sorts by bytes. A command ends when its token is refused.
- `spate status` shows the backlog of the collector and of reclamation.

### Mount

- On the mount, `O_SYNC`, `O_DSYNC` and `RWF_DSYNC` hold for appends and asynchronous writes, at a commit per MiB. A failed truncation or synchronous write no longer takes effect later, and a failed direct write no longer removes other mounts' appends.
- The kept writes of a failed `close` are discarded, and the job's next change fails, if another client has since truncated and rewritten the file.
- Asynchronous appends keep their order and no longer block publication; `io_submit` of direct I/O now blocks. Appends are not split in a PID namespace or when they stall.
- A synchronous append that ends early is published before it returns its short count. A private mount's access follows the groups of a replaced token. SIGTERM no longer leaves a mount hanging beside stores to a mapping.
- A `rename` that would replace a directory which another client has moved and a process holds gives `EBUSY`, so `mv` no longer replaces it. With cached names, a directory that another client has moved can be renamed, and its `rmdir` leaves no stale name.
- If the mount may trace the caller, it honors `RWF_APPEND` and `RWF_NOAPPEND`, splits no synchronous append, and keeps direct reads into shared mappings. Cost: each direct read parses the caller's mappings. An `io_submit` of one direct write counts as traced. A synchronous append of over 1 MiB waits on a full disk.
- Writes and reads beside shared mappings are no longer lost. Read-only descriptors use the page cache again, unless the mount is writing the file.
- Cached reads no longer return zeros after a truncation. One that races another client's truncation and a local write can fail with `EINTR`.
- Locks cover inherited and private mappings, and jobs that change their uid. A lock costs a request for each file that its user or root has open on the mount, and an unlock drops the cached pages of those open with `O_RDWR`.
- A lost lock fails its holder's reads, and no longer discards the writes of the user's other jobs. A freed lock or range goes to its longest waiter, and a non-blocking lock waits up to 15 s for the release that follows its holder's `close`. Locks refuse expired handles. Carriage returns in file and process names no longer leak locks or hang the mount.
- A stat during a truncation no longer shows the old size. Listings and opens on the mount are current, at one more request each. Moved directories no longer give a wrong `getcwd`, and rarely `ESTALE`. `--directory-cache-timeout` no longer keeps moved or deleted names, or lets `nobody` skip permissions.
- Reads of an open file wait or fail once the mount could not check it for 10 s, and no longer stay stale after a missed rename. A hard-linked open file is no longer reported as deleted. A remotely deleted file keeps its writes for `O_PATH` holders. A path past the limit gives `ENAMETOOLONG`.
- An `rmdir` of the name from which another client has just moved a directory no longer makes that directory list as empty.
- An explicit mtime survives earlier unpublished writes, and a step of the mount's clock no longer freezes mtimes. The mount's memory no longer grows with the number of entries that it has seen.

### Import, backup and PostgreSQL

- A repeated `import` or `--abandon` stops the running one. Before, `--abandon` could delete owned sources or alter mtimes, and two runs split hard links. `import --copy` no longer writes into a destination that was replaced, and a paused `--bulk --copy` no longer deletes the blobs of its repeat.
- Killed commands leave no copy of RocksDB's library in `TMPDIR`, and a full `TMPDIR` is reported in one line. Verifying a sparse source skips its holes.
- Imports keep mtimes before 1970 and after 2262 exactly, and a future mtime no longer becomes the ctime.
- `backup` refuses a store that was rolled back behind the latest generation. Cost: one row for each shard and backup. With PostgreSQL, use a new directory after the promotion of a standby that was down during the last backup.
- `backup --keep` spares generations with more contents than its own, and deletes nothing during a restore. A backup verifies the checksums of adopted files. An unreadable generation is an error, and is not skipped.
- A restore keeps revocations also after `backup --no-secret`, and leaks no extent pages of a file that was being renamed.
- An edit of an adopted source right after its verification is noticed. For 2 s after a source's ctime changes, every read verifies it again.
- PostgreSQL: a deposed or returned primary gets no commits or backups, and an empty server at its address does not displace it. A second cluster, or a running copy of a cluster's directory, cannot use the schemas. A backup during a standby outage no longer uses up the connections. While commits are refused, namenodes keep their partitions, and `fsck` and `backup` work; a handoff takes one more store write. Nodes start with several hosts in `.pgpass`, a silent first host, a publication of all tables or repeatable read, and serve during a rolling change of `store.addresses`.
- On PostgreSQL, an unrelated warning or a `statement_timeout` stalls no commit, a failed first `cluster up` can be repeated, and `store add`, `replace` and `remove` fail instead of looping.
- A backup or restore names a file whose extent the first preview lost, and exits with 1. A restore that is killed while it clears its markers can be repeated. `import --bulk --abandon` refuses another cluster's `content.directory`.
- `repair-time` also repairs unfinished publications and pins, and a namenode that was left running or paused exits and does not undo it. Distinct times stay distinct, and a running collector keeps open files' blobs. Cost: a new namenode joins only once it has reached the root's shard, and a sole coordinator that restarts during a store outage grants no lease until that ends.
- A restore marks all partitions as incomplete first, refuses to run beside a paused collector, works despite one damaged manifest or copy, and warns of files that still need their source. A synthetic import that an earlier version began starts again; online, `--abandon` it first.

## 0.2.0 second preview (453971e3)

### Upgrading from the first preview

- The wire protocol is at version 3, so there is no rolling upgrade: follow [the upgrade steps](../docs/deployment.md#upgrade-from-an-earlier-version). From 0.1.0, the steps of the preview below apply too.
- The store becomes format 3 at its first start, without rewriting data, and new backups have format 3. Earlier versions refuse both.
- PostgreSQL: store nodes that require a standby now refuse to start without `GRANT pg_read_all_stats TO spate`.
- Invoker machines need about 180 MiB more for each [spare](fleet-rules.md#spares).
- `content.directory` now belongs to one cluster. The first collector or `cluster up` after the upgrade marks it, so check that collector's setting.
  To use a directory for a new cluster, [reassign it](../docs/backup.md#the-content-directorys-cluster).
- The preview could turn bytes of an adopted file into holes once writes had split it into more than 16 extents. Run `spate fsck`, and
  [replace the files](content-rules.md#lost-extents) that it reports.
- A restored cluster skips ids, so that it reuses none of the original's. Parse file ids as 64-bit integers.
- Hadoop's shell and moves [stay inside their operand](../docs/hadoop.md#symbolic-links). To change a mode or owner, name a link's target.
  WebHDFS lists a link to a directory as a file, so name the link itself to read through it.

### Changes

- Losing a namenode slows fewer operations of the others, and a slow namenode hands off its partitions sooner. Failure detection follows `lease.duration`.
- Only the messages of busy connections wait for a shared packet. `transport.send.interval` is now their longest wait, with a default of 4 ms.
- Thousands of clients on one runtime connect faster.
- Namenodes run with `-XX:-ReduceAllocationMerges`, which avoids a miscompilation in the JDK (JDK-8385993).
- A saturated directory no longer fills the queue of its namenode's other directories. Deleted directories are reclaimed faster, and a backlog of them does not delay a failover.
- Reading a directory's times no longer waits for renames into it. A rename, link or unlink that is aborted halfway may advance those times.
- The autoscaler acts on queueing delay (`autoscaler.target.delay`), and resumes spares in one step when the load rises steeply. `autoscaler.target.cpu.percent` now only limits scale-in.
- An instance on a slow machine [loses all its partitions](fleet-rules.md#slow-and-failing-instances) and is replaced on another host. A steady fleet moves no partitions.
- The store has its own Raft implementation, with the same files. A killed leader is replaced without a timeout, and leadership leaves a slow machine.
- `spate store remove` shrinks the store online. `spate cluster init` writes one shard per store node. An idle collector commits nothing.
- An autoscaled fleet keeps a pool of compiled, suspended [spares](fleet-rules.md#spares), which replace a lost instance or absorb a burst at once. `autoscaler.spares=0` disables it.
- A task's directories share a partition, and `mkdirs` takes at most two commits for up to 32 new levels. The audit log has one `MKDIR` line with `"recursive": true` for each commit.
- A large bulk import keeps small subtrees in one partition, which saves peer requests in cold reads.
- A [hot directory](invariants.md#hot-directories) is split over the fleet. Its mtime may then be up to 250 ms later than its last change.
- Thousands of tasks can hard-link, unlink or replace one file at once, and deleting their directories no longer delays other reclamation.
- The collector no longer deletes the open files of a client that has more than 2,000, or that freezes just after an open. An occasional open now waits for one commit.
- An open file keeps its last contents and extended attributes when a create replaces it or its tree is deleted, and is not taken for deleted after `spate repair-time`.
- A namenode that was paused together with the coordinators can no longer lose an entry in a removed directory, or move a directory into its own subtree.
- On the mount, an imported absolute link leads into Spate, `open` of a file that other mounts create and delete no longer gives `ESTALE`,
  and `st_ino` has new values whose low 32 bits do not repeat within a directory.
- A shared mount gives an account the entries stored under its decimal id, and honors the groups of processes outside its PID namespace.
- `spate --version` names the commit.
- A mount keeps accepted writes while the disk is full or its token has expired, and reports `ENOSPC`. A job whose writes are
  [not published](../docs/mount.md#failed-writes) fails at its next rename or marker.
- A descriptor on a mount keeps its rights after `chmod`, `chown` and other users' opens, and the audit log names the user who opened it.
- A rename that was in progress during a backup no longer blocks its directory after the restore. Clusters that are already restored recover at their next start.
- A backup replaces damaged copies. A restore keeps later revocations if the original's secret file is still there, and warns of those that it cannot know.
- An import records a checksum of each adopted file, so that a link or `chmod` of its source no longer makes it unreadable. It therefore reads the source, unless
  `--skip-checksums` is given. Files adopted earlier have no checksum; `spate fs rewrite -R` makes them independent of their source, and fsck counts those that are not.
- An import never widens access: NFSv4 ACLs, default ACLs, the ACLs behind a listing and the directories above the source narrow the imported modes. A shared mount checks
  an adopted source's permissions for the calling user, and works under `root_squash`.
- `import --copy` and `restore` keep holes.
- Writes through shared mappings obey locks and markers, and several mounts can fill different bytes of one mapped file. A reader on the mount can follow
  a file that other mounts extend, and an append of any size is not split. Read-only descriptors bypass the page cache, which makes small reads slower.

## 0.2.0 preview (7440758)

### Upgrading from 0.1.0

- The wire protocol is at version 2, so there is no rolling upgrade. Take a backup, stop every process, copy `content.directory`, replace the servers, mounts, gateways and
  the client and Hadoop jars, and start again: see [the upgrade steps](../docs/deployment.md#upgrade-from-an-earlier-version). A client of the other version gets a version error.
- The store, in its own directories or in PostgreSQL, becomes format 2 at its first start, without rewriting data. From then on 0.1 refuses it.
- A client that reaches a server through a TCP proxy on loopback needs `tls.mode=always`, and so do servers that listen on loopback only.
- Run `spate collector --init` once as the owner of `content.directory`, while it is mounted. Until then files can be read but not written.
  `cluster up` does it for a local cluster.
- Existing files have no checksums, and their blobs may hold truncated bytes. `spate fs rewrite -R /` converts them, and needs space for one
  copy of what it converts within `content.retention`. Delete any `.spate-*` files that an interrupted `put` of 0.1.0 left.
- New blobs are encrypted, so programs cannot read them directly from `content.directory`.
- A writer that is silent for `content.lease.timeout` (1 h) expires, so that a dead one's blobs are reclaimed. Raise it if jobs are suspended for longer.
- Store data, logs and audit logs become owner-only at the next start. Run a program that reads them, such as a log shipper, as their owner.
- PostgreSQL: run `GRANT pg_read_all_stats TO spate`, or store nodes refuse to start. A URL of a remote server without `sslmode` now means `sslmode=verify-full`.
- A mount that root starts with a superuser's token now serves every local user, and maps all names through the host's accounts. To keep a mount
  private, start it as another user or with an ordinary user's token. Give compute nodes a [mount token](../docs/mount.md#users).
- `OperationType` is removed, and so are the setters of `ClientRequest` that belonged to one operation, such as `setMode` and `setRecursive`.
  Use `getOperationCase()`, and build requests with `Requests`.
- `DirectoryBlobStore.createLayout` is now `initialize`. `OpenFile.releaseWriter` is removed: call `discardWrites` and `close`. The reads of `HdfsOperations` are in `HdfsReader`.
- `EntryType` has four new values, for FIFOs, sockets and devices. Programs that switch on it must handle them.
- `spate bench` exits with 3, not 1, if an answer was wrong.
- If `spate status` reports that timestamps are ahead, a wrong clock has moved them under 0.1.0. Follow [Repair](../docs/time.md#repair).
- Hadoop, WebHDFS and `spate fs` follow symbolic links. For absolute links that 0.1.0 stored through a mount point or imported, set
  [`mount.points`](../docs/client.md#symbolic-links) on machines without that mount.
- If an ordinary user's trash created `/user`, run `spate fs chown root:root /user` and `spate fs chmod 1777 /user`.
- A gateway on a non-loopback address needs `--key-store`, or `--allow-http` behind a TLS proxy. A Hadoop proxy user needs its own token.
- In the Java client, `execute` and `resume` return 0 for a directory's mtime and ctime. Call `stat` for them.
- `spate backup` now also copies contents and the cluster secret, into `generation-N` subdirectories. For the old size and speed, pass `--metadata-only --no-secret`.
- `spate fsck` now needs `content.directory` and the adopted sources on its machine, unless it has `--metadata-only`. The file system of `content.directory` must support `fcntl` locks.
- Files that 0.1.0 imported have no contents, and fsck counts them. Delete them and import the tree again. Add `--source DIRECTORY` to `--listing`.

### Changes since 0.1.0

- Another local account can no longer take over a connection by listening on the port of an exited process.
- The load generator, the chaos controller, the simulator and the demo are in `lib/tools`, which no server loads.
- `spate bench run` has the workloads `spark-v1`, `spark-v2`, `cromwell`, `snakemake` and `python`, which follow recordings of those engines, and `archival` and `random`.
- A backup holds the bytes of files and keeps tokens valid. Repeating it copies only new blobs. Backup, restore and fsck name the files that cannot be read.
- Imported files can be read: their bytes are adopted where they lie, or copied. An import keeps hard links, special files, `user.*` attributes and names of any bytes, and can be abandoned.
- Hadoop and WebHDFS give new entries their parent's group, need write permission to overwrite a file, and have checksums and a trash for every user.
  `FileContext` works on every kind of URI. The gateway serves the checksum, trash, ACL, replication and token calls of fsspec and python-hdfs.
- A directory's mtime follows its children in every interface.
- Contents have SHA-256 checksums, and removed bytes cannot be read. A file takes any number of appends and scattered overwrites, also without
  read permission, and 1,024 writers. A deleted file stays readable while it is open.
- `put -f` and `get -f` keep the destination's mode. What an interrupted `put` or upload leaves is reclaimed.
- A namenode in a paused virtual machine, whose clocks both stop, serves nothing stale with default settings. `lease.strict` is needed only where [clients or coordinators are paused with it](../docs/guarantees.md#paused-machines).
- PostgreSQL: commits are refused whenever the server has no synchronous standby or no `fsync`, not only at a node's start.
- A bulk import no longer causes Raft elections.
- A store node with an empty disk needs no operator when others restart cleanly, or while it catches up. `spate store salvage` continues a shard from its last disk.
- On the mount, open files and working directories follow renames and outlive deletions by any client. `cluster up` writes `mount.token` for root's mount.
- The mount has FIFOs, sockets, devices, extended attributes, holes, `fallocate`, names of any bytes, and POSIX's times and set-id rules.
  Open files are published within 2 s and at a clean stop, and appends are never split.
- `namenode.store.reads.max` is still accepted but has no effect. The store paces its readers by its own queueing delay, so a busy
  owner's share no longer shrinks as the fleet grows.
- The owner of a large, busy directory answers lookups of absent names from a filter in memory.
- Frozen instances count toward `autoscaler.instances.max`, and a replaced jar invalidates the AOT cache at once.
- One wrong clock no longer affects timestamps or token expiry, and is reported. `spate repair-time` moves future timestamps back.
- Hard links, with `SpateClient.link` and `Attributes.link_count`.
- `flock` and `fcntl` locks exclude across mounts, and a mount that has lost a lock cannot write under it.
- A recursive delete locks no subtree. Deleting one's own tree takes one commit; a tree that 0.1.0 created is still visited.
- The stored outcome of a request belongs to its user, and expires in an idle partition too.
- An operation whose paths exceed the cache finishes, and every operation ends.

## 0.1.0

The first version. The store format and the wire protocol are both at version 1.

- Autoscaled namenodes with coherent caches over a sharded, replicated store.
- Linearizable operations, atomic rename and recursive delete, and exactly-once retries.
- A Java client, a Hadoop `FileSystem`, a POSIX mount and a WebHDFS gateway.
- Tokens, secret rotation and TLS.
- `fsck`, bulk import, online backup and restore.
- A status page, Prometheus metrics, health endpoints and an audit log.
- A load generator, a chaos controller, a history checker and a deterministic simulator.
