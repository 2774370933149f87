# Open: an inherited descriptor reads stale bytes

The second tester of the mount's fixes showed that a mount without service keeps serving a descriptor whose opener has exited. `Descriptor.isClosed` searches only the opener and its ancestors. No fix was tried. `test_stale_pages_without_service` is expected to fail.
