# A chunk of 4 GiB could end an upload early

Found by the clients' tester, as a lead. A cut upload got 201.

**Cause.** The JDK's decoder keeps 32 bits of a chunk's size.

**Fix.** The server exposes no raw stream, so `ChunkSplitter` replaces `FilterInputStream.in` of the decoder by reflection, and passes on
chunks of at most 1 GiB.

**Cost.** The gateway needs `--add-opens=java.base/java.io`, which the launcher passes.

**Test.** `GatewayIT.keepsOldFileWhenHugeChunkIsCutOff` failed before the fix and passed after it. One real chunk of 2^32 + 5 bytes was
stored, and read back correctly at its first split and at its end.
