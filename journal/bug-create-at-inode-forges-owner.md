# Any user could create a file of root

**Found by** the namenode's tester, with `create-at-inode-forges-owner`.

**Symptom.** A replacing create with `redirected_to_inode` made a file `root:root` with mode 4755.

**Cause.** `Create.runAtInode` trusted that the name's partition had authorized the request, but the client sets that flag.

**Fix.** It makes the same check. Delete and rename already make theirs at the inode.

**Alternatives and mistakes.** A check in the constructor would turn `ALREADY_EXISTS` into `PERMISSION_DENIED` for existing names.

**Test.** `RequestValidationScenarioTest` failed before the fix. The script passes on a real cluster.
