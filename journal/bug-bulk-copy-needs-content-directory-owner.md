# A bulk copy needed the content directory's owner

**Found by** the tester of these fixes, with `bulk-copy-needs-content-directory-owner`. It was a regression of the fix for paused bulk imports.

**Cause.** `DerivedBlobs` opened and listed subdirectories of mode 1733.

**Fix.** `DirectoryBlobStore.renameBlob` syncs the name as for any client, and only the owner deletes leftovers. A killed import by another account
left up to one temporary blob per thread for good. They now have the file id 0 and share a subdirectory, which the collector clears when it starts or regains contact.

**Test.** The script, because the tests run under one account, and `DerivedBlobsTest.ownerFindsTheBlobOfAKilledCommandWithoutItsSeed`.
