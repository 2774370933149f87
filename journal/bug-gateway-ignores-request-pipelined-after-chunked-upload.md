# The gateway ignored a request that was pipelined after a chunked upload

**Found by** the tester of the later fixes, with `gateway-ignores-request-pipelined-after-chunked-upload`. No release had it.

**Symptom.** The upload got 201, and the next request on its connection got no response.

**Cause.** The new `ChunkSplitter` reported no available bytes, so the JDK's server waited on the socket for a request that was in its buffer.

**Fix.** The splitter reports those of its source.

**Test.** `ChunkSplitterTest.reportsTheBytesOfAPipelinedRequest` fails without the fix.
