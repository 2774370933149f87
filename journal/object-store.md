# Contents in an object store

**Problem.** The bytes of files needed a second shared file system. Blobs were already immutable, encrypted and verified, but the cluster's marker, the deletion fence and a writer's cleanup assumed a POSIX directory.
Options without a figure were compared on paper.

## What S3 guarantees

| From AWS's documentation | Consequence |
|---|---|
| 10,000 parts of 5 MiB to 5 GiB | Parts have 8 MiB, and double every 1,000, because a blob's length is unknown until its seal |
| `If-None-Match: *` gives 412, or 409, after which an upload must start again | The writer keeps all bytes until the seal |
| Only the storing request takes that header | The policy exempts the other steps of an upload with `s3:ObjectCreationOperation` |
| Listings and batch deletes have at most 1,000 keys | Tested with 1,100 objects. Each key's error is read from the reply |

## Writing

| Option | Verdict |
|---|---|
| Keep only the parts in flight, in memory | A writer reads what it has written, and a part cannot be read back. An outage would block `write` |
| Stage the whole blob, and upload it at the seal | The network is idle while the program writes |
| **Stage it in an unlinked file, and upload full parts meanwhile** | Chosen. Memory is one small buffer per thread, and an aborted upload costs only time |

A repeat after a lost reply gets 412 or `NoSuchUpload`. The object carries the hash of its writer's secret, which tells success from a collision. An ETag would not: with server-side encryption it is no MD5.

The SDK's retries are off. One loop repeats a request with the reading of its body until `client.deadline`, and gives each attempt of a deletion its own intent. The staging file is no `FileChannel`, because the SDK ends an attempt by an interrupt, which would close it.

**Wrong guess.** An upload was aborted at once, and MinIO then listed it for ever if a part was in flight. The abort now follows the parts.

## Objects that nobody publishes

A file may be deleted, or its writer expire, before the seal. The collector has then deleted the reserved name before the object exists.

| Option | Verdict |
|---|---|
| The writer deletes it | Credentials that may delete could destroy every file whose blob names they have seen |
| The collector compares a listing with all entries | It needs a consistent cut and a scan of both, for a common event |
| **The writer reveals its secret in `discarded/`, and the collector deletes the object if the hash matches** | Chosen. Only an object's writer can have it deleted |

A record outlives an absent object by `content.lease.timeout`, for a request that is still on its way. A writer that dies between a late seal and its failed commit leaks the object, as in a directory.

## The fence

A bucket has no rename for the [directory's fence](deletion-fence.md), and few servers have conditional deletes.

| Option | Verdict |
|---|---|
| Read the marker before each batch | A pause between the two deletes restored blobs |
| Give restored blobs other names | Every reader needs a second lookup, for each restore |
| **Sign the batch, write an intent, read the marker, send the batch** | Chosen. A restore replaces the marker and then waits for the intents |

The signature bounds the intent of a killed collector. It is valid for 15 minutes by the server's clock, and the signer may be 15 ahead, so an intent expires after 31. Ages come from the server's `Date` header. MinIO accepted a batch that was signed 14 minutes earlier, and refused one of 16. No test waits for the expiry.

## Reading

`ReadAhead` requests 256 KiB at a time, which on S3 is a request each. Below it, a reader that has consumed half of a 4 MiB block fetches 2 to 8 following blocks. A read at offset 0 fetches 512 KiB, so a small blob and its hashes take one request.
An open file keeps 32 readers. One whose extents interleave more blobs than that pays a request per extent: a test of 3,000 random edits, each followed by a full read, did not end in minutes.

## Measurements

MinIO 2025-01-20 on loopback, over HTTP, with its data in tmpfs. It shared 4 cores with the cluster, the mounts and the load, on a machine of 32 with a load average of 60 to 125. Runs alternated.

| 4 GiB, in seconds | Mount | rclone 1.73 | Share of its rate; target 80% |
|---|---|---|---|
| `dd bs=1M conv=fsync`; `rclone copyto` | 21.4, 22.3, 23.7 | 12.2, 15.0, 17.3 | 57, 67, 73% |
| `dd` on another mount without a disk cache; `rclone cat` | 14.7, 13.6, 11.4 | 6.1, 5.8, 5.5 | 41, 43, 48% |
| The same, filling the disk cache | 19.6, 18.9, 47.4 | | 31, 31, 12% |

Both targets are missed. A warm mount used 16 s of CPU time for the read, and 15 s to read from a directory in tmpfs, which took 8.0 s: the [format's SHA-256 and AES](large-files.md) dominate, and rclone has neither.
Over HTTP the signature hashes each upload again, which is a third of the write's Java samples. Over HTTPS the SDK omits that; it was not measured. Neither was a network with latency.
With `-Xmx256m`, a mount copied 4 GiB within 513 MB of resident memory. With the default heap, garbage raised that to 1.0 to 2.7 GB.

| | Bucket | Comparison |
|---|---|---|
| `tasks`, 16 workers, 2 mounts, tasks/s | 3.9, 4.9, 4.0, 5.7 | 5.3, 7.7, 5.1, 6.0 on a directory in tmpfs: 1.05 to 1.57 times; target 1.5 |
| Collector, 10,000 blobs of 10 directories, blobs/s | 5,100, 6,600, 4,500 | Target 5,000. MinIO used 0.34 to 0.41 ms of CPU time per blob |
| The same of 2,000 directories | 1,300, 1,700 | 1,150 before partitions shared their batches |

Scattered garbage also costs at least three metadata requests per partition. Sharing batches lowered MinIO's CPU time from 10.4 s to 5.8 to 6.9 s.

## Other servers and faults

Against `rclone serve s3`, a small and a multipart file were written, read, checked by fsck and collected. AWS was not tested, nor were the policy's conditions, which MinIO rejects.
MinIO was killed three times while a mount wrote 600 MiB and 100 small files; every call succeeded and every byte matched. While it was suspended past the deadline, `fsync` failed with `EIO`, and the next one published the file.

**Wrong guesses, found with a fault proxy on real processes.**

| Guess | What happened | Now |
|---|---|---|
| Status 200 means success | S3 can send the status before it completes an upload, and the SDK accepts a reply that ends there. `fsync` returned, and the object never existed | An upload needs its ETag, a listing its `IsTruncated`, and a batch deletion a result, for which it is no longer quiet |
| A truncated reply is an I/O error | For an error's body the SDK reports only the status. A migration, which first reads each absent copy, ended at the first truncated 404 | A 404 of type XML without a code is repeated |
| All objects in `discarded/` and `deletions/` are records | The collector deleted a user's `PREFIX/discarded/sample1.fastq` | Only an empty object with a record's name counts |

## The SDK's 12 MB

They are in `lib/s3`, on no class path, and `BlobStores` loads them for `content.url`. The client is built at the first request. The Hadoop jar has them relocated.
