# Anybody could create another user's home directory

Found by an earlier reading of the code. The other user then had no trash, and a working directory that was not theirs.

**Cause.** `/user` is as open as the root.

**Fix.** While all may write `/user`, a namenode lets an ordinary user who does not own it add only their own name. `/user` itself can only
be made by a mkdir, which gives it the root's owner.

**Cost.** A superuser must create the home directories of service accounts.

**Test.** `SharedClusterIT.reservesHomeDirectoryForItsUser` failed before the fix and passed after it. There is no script; the tests run on
a real cluster.
