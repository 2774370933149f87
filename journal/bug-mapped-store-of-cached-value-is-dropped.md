# A mapped store of the cached value is dropped (open)

**Found by** the mount's first tester.

**How it showed.** Within a second of another mount's write, a mapped record became a mixture of both.

**Cause.** Stores are found by comparing a page with its copy. `fuse_page_mkwrite` sends no request, so a store of equal bytes and no store give the same writeback.

**Fix.** None is possible in the mount: the two cases need different results from equal input. Writing or refusing the whole page breaks two mounts that fill one page. Only a protocol in which a publication waits for every other mount's invalidation would do. Such a store does now change the mtime (`test_store_of_equal_bytes_changes_mtime`).

**Test.** `known_bugs.py`: `test_mapped_store_of_cached_value`, an expected failure.

**Runs.** The test failed in the one run that was made. The script was not rerun.
