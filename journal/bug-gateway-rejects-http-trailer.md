# A chunked upload with a trailer got 500

Found by a tester of the gateway's fixes, as a lead.

**Cause.** The JDK's decoder expects an empty line after the last chunk.

**Fix.** `ChunkSplitter` drops trailer fields, as HTTP allows. An invalid chunk size or an unfinished trailer gets 400.

**Test.** `GatewayIT.ignoresTrailerFields` and `refusesMalformedChunksAsBadRequest` failed before the fix.
