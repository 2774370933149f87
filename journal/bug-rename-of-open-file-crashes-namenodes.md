# A rename of a file with many writers halted namenodes

**Found by** the namenode's tester, with `rename-of-open-file-crashes-namenodes`.

**Symptom.** Each attempt to rename a file with 1,000 writers to a path of 15,000 bytes halted a namenode.

**Cause.** Each writer's forwarding record had the whole path, so the commit exceeded the store's limit.

**Fix.** The records omit a path that would make them too large. With only the general refusal of oversized writes, no namenode halted, but the rename failed.

**Test.** `StoredFieldRulesTest.renameOfAFileWithManyWritersToALongPathFitsACommit` fails without the fix. The script passes on a real cluster.
