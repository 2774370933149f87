# A call reused the state of an earlier one

**Found by** the mount's first tester, who also wrote `reopen-on-private-mount-is-stale`; `directory-stat-is-stale-with-revoked-token` is from the second.

**How it showed.** A first listing showed the names at the `open`. An `open` without a lookup read a version of any age. With a revoked token, `stat` of a held directory returned old attributes.

**Cause.** OPENDIR fetched the first page, OPEN assumed that a lookup had just run, and GETATTR of a directory ignored refusals.

**Fix.** Each call asks the service, and returns its error.

**Cost.** One more request for each listing and each open for reading.

**Test.** `test_first_listing_of_descriptor_is_current` and the directory case of `test_accepted_write_survives_token_expiry` failed before their fixes. `test_open_without_lookup_is_current` applies to a private mount.

**Runs.** See [the mount's runs](leads-mount.md#runs).
