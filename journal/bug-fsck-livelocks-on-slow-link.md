# fsck made no progress over a slow link

**Found by** the tester of the operator's tools, with `fsck-livelocks-on-slow-link`.

**Symptom.** Over 100 Mbit/s with 32 threads, fsck had scanned nothing after 100 s and 1,174 MB. One thread needed 15 s and 115 MB.

**Cause.** The store's client repeated a read on the next replica after 200 ms without a whole message, and reconnected after 800 ms. Pages of 1 to 2 MB took longer, so the repeats filled the link.

**Fix.** A read of a cut is neither repeated nor disconnected for 60 s. It still moves as soon as another replica leads.

**Cost.** A tool whose connection dies silently, while that node stays the leader, waits for a minute.

**Test.** `RemoteStoreWindowTest.pageOfACutIsRequestedAgainOnlyAfterALongSilence` fails without the fix.
