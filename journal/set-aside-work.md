# Work that was set aside

CI refused the submission after 453971e3, because a test of inline contents failed. Commit af1979db records that work, and the next one restores the tree of 453971e3,
because testers had meanwhile shown over 150 bugs in it and only fixes follow.

**Set aside:** leased caches in the client, the mount and the kernel; files of up to 4 KiB in the store; client sessions; pipelined commits; directory ranks; the loop scheduler;
background work and backup shares; `du` on the servers; load by user and host; and the changes to the autoscaler and the spares.

**Bugs that its notes name,** and that were added to the list of 453971e3's:

- A write after an unpublished append overwrites another client's append.
- A lost lock gives the user's other jobs `EIO`.
- A namenode that was paused together with a client acknowledges a write below a deleted directory.
- After a remote move, a directory gives `ESTALE`, also through an `O_PATH` descriptor, and `getcwd` is stale. A stat during a truncate shows the old size.
- A rename onto another name of the same file does nothing if that name is removed meanwhile.
- A handle of a hard-linked file reports it as deleted after another of its names was renamed and removed.
- A backup during the rename of an adopted file leaks extent pages.
- An instance that lapses on a starved host is replaced on that host.
