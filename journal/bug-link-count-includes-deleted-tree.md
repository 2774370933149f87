# Link counts included the names of a deleted tree (partly fixed)

**Found by** a reading of the code (K13), and shown by the tester who checked histories, with `link-count-includes-deleted-tree`.

**Symptom.** A file had 201 links after the delete of the tree with 200 of them had returned.

**Cause.** A recursive delete is one commit, and the links are reclaimed later.

**Fix.** Directories above a link have a flag. Their reclamation records outlive those that they cause, and the delete's reply, also a stored one, waits for them for up to 10 s. Other trees wait for nothing.

**Alternatives and mistakes.** A count is still too high while the delete runs, after the 10 s, for links of older formats or of a bulk import, and if a new owner answers a retry before it has read its records. An expected failure shows the second case. Waiting without a limit would make a delete of 5 million files outlast the client's deadline. An exact count at every instant needs either a visit of the tree under a lock, or a wait in every stat of a linked file.

**Cost.** The first link below a directory takes a commit in each partition of its unflagged ancestors. `cromwell` at 2,000 operations a second on 3 instances, alternately without and with the fix, at a load average over 100: 1,437, 1,607 and 1,363 µs of server CPU per operation against 1,698, 1,742 and 1,559; write p99 38, 51 and 27 ms against 79, 176 and 69.

**Test.** `LinkCountScenarioTest` failed before the fix. The script passes on a real cluster.
