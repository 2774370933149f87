# Base filters evicted each other for ever

**Found by** reading, as an untried lead. It has no script, because it takes over 25 split directories of a million names each.

**Symptom.** Of 30 transactions that each need two such filters, as renames do, some had not finished after 1,000 fetches.

**Cause.** A transaction runs again from its start after each fetch, and only the cache of 32 MiB held the result. While it fetched its second filter, the other transactions' fetches evicted its first.

**Fix.** A transaction keeps the filters that it has waited for, so it fetches each at most once.

**Cost.** An evicted filter stays in memory while a transaction has it, once for all of them.

**Test.** `BaseFiltersTest` failed before the fix.
