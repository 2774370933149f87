# Names that are not UTF-8 were listed out of byte order

**Found by** a reading of the manual, which promised byte order.

**Symptom.** `spate fs ls` printed the Latin-1 `caf\351` before `cafe`.

**Cause.** An invalid byte is stored as [NUL and two digits](mount-names.md), and so sorts before every character.

**Fix.** Such a name can only come too early, so `ls` holds it back until its turn. It buffers only those names.

**The other interfaces break no promise.** Every release has promised byte order for `spate fs ls`, and for the names that the client's listings return. A page of the service is in the order of the escaped names. Java, Hadoop and WebHDFS return those very names, so their listings are sorted by what they return, and `startAfter` compares the same form. The mount's `readdir` promises no order.
Any other order would break a program that merges sorted listings, or that searches one. These ways to change it were rejected too:

| Option for the pages | Why not |
|---|---|
| Store keys in the order of the bytes | It changes the key, and in a split directory the partition, of every stored name with an escape |
| Sort in the namenode | The names after a cursor are then in up to 255 ranges before it, one for each of its prefixes. Each can be as large as the directory, and all must be read at one instant, from every fragment |
| Sort in the client's iterator | `list` would disagree with `listPage`, and the returned strings would look unsorted |

**Test.** `FsCommandIT.lsPrintsNamesThatAreNotUtf8InByteOrder` failed before the fix. `ListingPageScenarioTest.listsNamesThatAreNotUtf8InTheByteOrderOfTheReturnedNames` checks the pages and their cursor.
It replaces an expected failure that required a page's names, as returned, to be out of byte order.
