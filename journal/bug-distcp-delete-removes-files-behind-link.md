# Hadoop tools changed files behind a link, and fsspec skipped them

Found by an earlier reading of the code, then shown by the clients' tester. `distcp -delete` removed files outside its target.

**Cause.** The guards lived in a subclass of `Path` and in listing cursors, and DistCp builds paths from strings. WebHDFS hid directory
links as files instead.

**Fix.** In Hadoop and WebHDFS no mutation follows a link; the error names the target. That deletes `LinkedPath` and `ListingCursors`, and
lets WebHDFS list a directory link as a directory. One run of `distcp -update` also overwrote nothing behind a link, and copied the files
behind a source's link.

**Cost.** An output path through a link must be replaced by its target.

**Test.** `SymlinkIT.changesNothingThroughLinks`, `listsTargetsAndBrokenLinksAsFilesThatFailToOpen` failed before the fix and passed after
it. On the real system, `distcp-delete-removes-files-behind-link`, `webhdfs-fsspec-skips-directory-link-silently` passed 3 of 3 runs each.
