# Hadoop's WebHDFS client read part of a replaced file

**Found by** the tester of the last fixes, with `webhdfs-hadoop-client-reads-prefix-of-replaced-file`. 453971e3 does not have it.

**Symptom.** While a file was replaced by versions of two sizes, 11 of 32 reads through `webhdfs://` returned part of a version, without an error. The manual does not support that client, but an OAuth2 provider can send the token.

**Cause.** It has Java's default `User-Agent`, and so [got chunks](bug-webhdfs-download-is-silently-short-after-gateway-stop.md). By the tester's recollection of its source, it then takes the length from a later `GETFILESTATUS`. The control, with another `User-Agent`, agrees.

**Fix.** A request with that `User-Agent` and `buffersize`, which Hadoop adds to `OPEN`, gets the length. This is one more heuristic: no framing is safe for every client, and a response may not have both.

**Cost.** Another Java 17 program that sends `buffersize` must check the length itself, as with 453971e3.

**Test.** `GatewayIT.sendsLengthToHadoopClient` fails without the fix.
