# A file name could forge entries of a text listing

**Found by** a reading of the code. A name with a tab and a line feed added entries with any owner, such as a link that belongs to root.

**Cause.** Such a name and two entries give the same text, so no parser can tell them apart.

**Fix.** A text listing needs `--source` or `--trust-lines`. With `--source`, each entry must exist there with its type, and a link with its target and its real owner.
A forged line that passes names an entry that has its own line too, and is refused as a duplicate.

**Cost.** An upgrade step. With `--source`, a text listing of a tree that has since lost an entry is refused.

**Test.** `ListingReaderTest.nameCannotForgeAnEntryOfATextListing` was an expected failure.
