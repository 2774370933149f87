# An inherited descriptor read stale bytes

**Found by** the second tester of the mount's fixes.

**How it showed.** A mount without service kept serving a descriptor whose opener had exited.

**Cause.** Mappings whose descriptors are closed keep their contents, and only the opener and its ancestors were searched for a descriptor.

**Fix.** The pages are dropped if any process has a descriptor, and a READ asks the service if its caller has one.

**Test.** The case "inherited descriptor" of `test_accepted_write_survives_token_expiry` failed before the fix.
