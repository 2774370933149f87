# A store scan had no byte limit

**Found by** the namenode's fixer, by reading. It has no script.

**Symptom.** The cold listing of 600 long links read all of them in one result of 10 MB. With rows of 100 KB, a listing's scan had 100 MB, and a backup's 800 MB, in the store node and in its caller.

**Cause.** Scans were limited by count, and a short result meant the end of the range.

**Fix.** A scan ends with the row that reaches `Read.max_bytes`, in all three stores. `ScanPages` sets 4 MiB, and tells its callers whether rows may follow. A caller that sets no limit can never take a short result for the end.
Two scans need none: a key filter has no values, and the collector's deferred records are those of a page that it was given.

**Cost.** PostgreSQL computes a running sum for each read. A page of `LiveRows` may be of a later state than the previous one.

**Tests.** `MetadataStoreConformance.scanEndsWithTheRowThatReachesMaxBytes` and the cold case of `ListingPageScenarioTest.endsAPageAtAByteLimit` failed before the fix. `LargeRowsTest` guards the paging of cuts and of `LiveRows`.
