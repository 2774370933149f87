# The archive's README linked to directories that it lacked

**Found by** the reviewer of the documents.

**Cause.** The archive had the README and `docs/`, which link to `journal/` and `examples/`, but neither of those.

**Fix.** It contains both.

**Test.** `DistributionIT.manualLinksOnlyToFilesOfTheArchive`, seen failing before.
