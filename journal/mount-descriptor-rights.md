# Rights of descriptors

## Problem

All descriptors of a file share one open file in the mount, which was refreshed as its last reader and written as its last writer. After another user's `cat` and a `chmod 600`,
the refresh that follows a lock got no extents, and SQLite lost 9 of 20 committed rows. A reader that lost read permission saw an early end of file, and the audit log named a user who had only opened the file.

## Reading

| Option | Verdict |
|---|---|
| Refresh as the opener of a descriptor that is still open | It fixes SQLite, but not a reader that has itself lost permission. |
| Refresh as the file's owner | A private mount cannot, and the owner may lack read permission too. |
| Register readers in the entry, like writers | A commit for each open |
| Put the rights of the open into the signed handle | Chosen. It needs no request and no stored state. |

A reply's handle keeps the rights of the request's handle, so they last for as long as the mount renews it. While a file is open, the mount does not take a handle with fewer rights,
which another user's lookup returns. Each new open is still checked against the mode.

The handle also replaces the separate proof that a lock request presented, and takes over two of its properties. It has a signature by each key, because namenodes learn of a new key at different times.
A lock request accepts an expired handle, because the handle of a deleted file cannot be renewed.

## Writing

A registration for each descriptor would need an unpublished edit for each, and descriptors of one mount must read each other's writes. So the file keeps one registration, whose token already outlives a `chmod`.
A commit runs as the opener of the descriptor that wrote. When another user's descriptor writes, the earlier writes are published first. Two users who alternate on one file and one mount therefore pay a commit for each switch.
