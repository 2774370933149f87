# One failed directory read ended the collector

**Found by** a reading of the code. `collector-exits-after-directory-read-error` shows it with one injected `EIO`.

**Symptom.** The collector exited with status 1. systemd restarts it, but in a local cluster no space was freed until the next `cluster up`.

**Cause.** Its loop caught only `IOException`. A directory stream throws `DirectoryIteratorException` or `UncheckedIOException`, and the collector lists directories after every outage.

**Fix.** An unchecked exception also leaves its partition for the next pass. A record is removed only after its blobs, so this is as safe as the checked case. A foreign content directory still ends the collector.

**Test.** `CollectorCommandTest.collectsTheNextPartitionAfterAnUncheckedException` failed before the fix.
