# An overwriting rename replaced a file with the link to it

Found by the clients' tester, through WebHDFS and `FileContext`. The only copy was lost, and the caller had seen the link as a file.

**Cause.** `HdfsOperations.renameExactly` followed rename(2), which allows that.

**Fix.** If the source is a link that leads to the destination, the rename is sent without `replace`, and fails as "already exists". An error
thrown by the check itself would have hidden the stored outcome from a keyed retry. As in `mv`, the check is not atomic with the rename.

**Cost.** One more stat for each overwriting rename.

**Test.** `SymlinkIT.renameNeverReplacesTargetWithItsOwnLink` fails without the check. The script passed 3 of 3 runs.
