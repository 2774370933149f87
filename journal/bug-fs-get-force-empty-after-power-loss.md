# `get -f` lost the bytes or the ACL of the local file

Found by the clients' tester. After a power loss on XFS the file was empty. An ACL's mask became the group's rights.

**Cause.** The temporary file was renamed without an fsync, and got only the mode.

**Fix.** It gets the POSIX ACL of the replaced file, or none, and is synced before the rename.

**Cost.** One fsync for each file.

**Test.** `FsCommandIT.getSyncsCopyBeforeRenamingIt`, `getKeepsAclOfReplacedFile` failed before the fix and passed after it. On the real
system, `fs-get-force-empty-after-power-loss`, `fs-get-force-widens-acl` passed 3 of 3 runs each.
