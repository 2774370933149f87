# Mounting on 1,000 nodes

**Problem.** A trial as a site's administrator found no way to mount at boot, read-only or below the root. After a kill the same command failed on the dead mount point, so no supervisor could restart it.

## The background

| Option | Verdict |
|---|---|
| `fuse_daemonize` | Rejected on paper: a JVM does not survive `fork` |
| A JVM that starts a second one | Rejected on paper: two starts, and the child's log has no reader once the parent exits |
| **A shell helper that relays the output until the line "mounted at", and then becomes `logger`** | Chosen. Errors of the start reach `mount`, and later ones syslog |

The unit runs the command in the foreground, so that systemd knows the main process. It was checked with `systemd-analyze verify`, and not run under systemd.

The mount table names the coordinator, by which clients translate link targets, and fstab names the configuration. `mount -a` therefore runs the helper again, and that must succeed without a second mount.

## A dead mount

Only the topmost mount counts, only if its type is `fuse.spate`, and only if `statfs` gives `ENOTCONN`. `stat` could come from the kernel's cache, and a timeout would take a frozen mount for a dead one.
Two restarts at once could each see the dead mount, and the slower would unmount the other's new one. The check is therefore repeated under an `flock` of the parent directory.
Two first mounts could likewise both find none, and stack. They lock the mount point itself, because an ordinary user may not be able to read its parent.

The first version detached the dead mount at the command's start. A run of `tasks` that killed and restarted a mount then had wrong answers: for the seconds of the start, and for good if that failed,
the jobs saw the empty directory. Their inputs gave `ENOENT`, and a job that may write there would have lost its output below the new mount.

| Option | Verdict |
|---|---|
| Detach immediately before the mount | Leaves milliseconds. It is all that `fusermount3` offers another user than root |
| Cover the dead mount | Rejected on paper: each kill adds a layer, which reappears at the unmount |
| **Mount elsewhere, attach that beneath the dead mount, and detach the dead one** | Chosen for root. A kernel without `MOVE_MOUNT_BENEATH` gets the two calls in the other order, which was not tested |

At its stop, libfuse unmounts whatever the mount point leads to. After `umount -l` and a new mount, a `SIGTERM` to the old process removed the new one. A session now first compares the topmost mount's device number with its own.

## Subdirectories

| Option | Verdict |
|---|---|
| A prefix on every path | Rejected on paper: after a rename the mount would show whatever is created at the old path |
| A bind mount of a hidden full mount | Rejected on paper: it needs root, and the mount's own child processes look up names in its root |
| **The kernel's node 1 stands for the directory's id** | Chosen. It is translated in requests and notifications, and the directory is held by its handle like a working directory |

In requests the translation goes one way only. A swap of the two ids would turn a lookup that reaches the directory again, below a directory that has left it, into the namespace's root.
The kernel resolves `..` from its own names, none of which is outside the mount.
