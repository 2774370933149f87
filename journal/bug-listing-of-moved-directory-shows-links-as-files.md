# A listing showed links as files if their directory was renamed

**Found by** the clients' tester, by reading, and then shown on a real cluster.

**Symptom.** In Hadoop and WebHDFS, a listing that raced with a rename of the directory succeeded with its links to directories as files. A walk then omits those subtrees.

**Cause.** Links are followed by path, after the page is read. Any error counted as a dangling link.

**Fix.** If a link of a page fails, the listing checks that its path still leads to the same directory, that this may be searched, and that no error named the directory or an ancestor as missing.
The last check covers a directory that has returned. Otherwise the listing fails, as one of several pages already did.

**Cost.** One stat for each page that has such a link.

**Test.** `SymlinkIT.neverListsLinksAsFilesBecauseTheirDirectoryMoves` fails without the fix.
