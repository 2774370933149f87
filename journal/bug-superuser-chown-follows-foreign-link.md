# `spate fs` wrote through other users' links

Found by the testers of access control and of the clients. `chown`, `chmod -R` and `put` changed what a planted link led to. `mv` also
replaced a link to a directory that it could not reach.

**Cause.** A target's directory and a command's operand were resolved by reads, to which the rules for writes did not apply.

**Fix.** `SymlinkFollower` judges every link by the request that it serves. Commands resolve an operand with `statForWrite`, and report its
refusal. `chown -R` changes an operand link itself.

**Test.** `SymlinkIT.refusesSuperuserChmodThroughForeignLinkBehindOwnLink`, `commandsRefuseForeignDirectoryLinkInStickyDirectory`,
`recursiveChownChangesOperandLinkItself`, `mvKeepsLinkToUnreachableDirectory` failed before the fix and passed after it. On the real system,
`superuser-chown-follows-foreign-link`, `fs-writes-through-sticky-directory-link`, `fs-chown-recursive-follows-operand-link` passed 3 of 3
runs each.
