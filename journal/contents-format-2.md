# Format 2 of file contents

**Problem.** Four faults had one root, that a plaintext blob's name was the whole permission and an entry held all extents:

- A secret that was truncated away stayed readable in its blob after `chmod 644`.
- The uploader's account could edit a blob after `chown root`, and readers got the altered bytes.
- A user without read permission could not compact, so the 33rd append failed.
- Four random 4 KiB overwrites of a 1 GiB file took 735 ms per publication, nearly all of it compaction. A first benchmark of this
  left 61 GB of garbage in under 400 publications and filled the disk.

Only the chosen options were built; the others were rejected on paper.

## Removed bytes

| Option | Verdict |
|---|---|
| The writer copies the rest of the blob | Cutting a byte copies 100 GB, and a write-only user cannot do it. |
| Small blobs, so that only one is copied | Still impossible for a write-only user. A database page costs a megabyte. |
| The collector zeroes removed ranges | It does not own the blobs, open readers still need the bytes, and `chmod` would have to wait for it. |
| **Encrypt, and give out keys by range** | The namenode alone decides, at each open. Nothing is copied. |

One key per chunk in the metadata would be 400 MB for 100 GB. A GGM tree describes any range in at most two keys per level.
Leaves of one byte would be exact but need a key schedule for each, so a leaf is 4 KiB and the namenode sends the
keystream of a partial leaf, at most 8 KiB per extent. An extent that is a whole blob, the usual case, gets the 16-byte root and costs the namenode nothing.

A blob of format 1 cannot be protected like that. The namenode refuses to remove bytes from a file that still has one, and the client
rewrites the file first. Refusing only edits that touch such an extent was a wrong guess: a compaction copies a part, the copy is overwritten,
and the old blob still has those bytes.

## Checksums

A CRC stops no deliberate change, and a hash inside the blob can be recomputed. So the root of a SHA-256 tree is in the entry. It covers
the ciphertext, so fsck and backup need no key. With all hashes at the end of the blob a writer would hold 2 MB per GiB; in post-order it holds 4 KiB per level.
Chunks of 16 KiB keep a random read near 30 µs.

## Any number of extents

| Option | Verdict |
|---|---|
| The collector compacts for write-only users | Appends fail whenever it is slow or down, and overwrites stay expensive. It is kept as an optimization. |
| An index blob that clients write | Whoever reads the index gets the keys of bytes that were removed later. |
| Mutable extent rows under the file id | After a rename they are in another partition than the size and mtime, and an open reader loses its version. |
| **Immutable pages in the store, with the root in the entry** | One commit in the entry's partition. A rename or a hard link moves only the root. |

A blob can have extents in many pages, so a second tree counts the references of those with more than one. A truncation only detaches
whole subtrees, and each commit releases at most 32 of their pages; the collector does the rest. After 20,000 appends the entry is under 1,500 bytes and an append
reads at most three pages (`ContentChangeTest`). An entry of one extent grows by 56 bytes.

A user's request has 64 KiB, and an edit can rewrite a page per extent, so an edit has at most 1,024 extents. Out-of-order writes are
first copied into file order. What is still too scattered takes several commits, where format 1 copied the file to stay atomic.

Compaction now follows the commit in a commit of its own, and conflicts only with overwrites. Inside the edit it conflicted with every concurrent append.

## Adopted files

A check of the path before the open would let the owner of a source directory swap in a link and make a gateway read another file. Java has no
`fstat`, and `SecureDirectoryStream` has no ctime and needs a listable directory. So the reader gives its channel a random position, finds that in
`/proc/self/fdinfo`, and checks the open file. The ctime is compared although a `chmod` changes it, because nothing else shows an edit whose mtime was restored.

## Cost

`examples/java/ContentsBenchmark.java`, second round, three alternating runs on a shared 32-core AMD EPYC machine at a load of about 50.

| | Format 1 | Format 2 |
|---|---|---|
| Write 1 MiB | 3.2, 3.8, 4.9 ms; 0.36 in one first round | 1.6, 1.7, 2.0 ms |
| Read 1 MiB from the page cache | 0.12, 0.13, 0.18 ms | 1.4, 1.7, 2.0 ms |
| Random read of 4 KiB | 1.9, 2.3, 3.0 µs | 28, 30, 30 µs |
| Create 4 KiB | 10.7, 12.6, 15.3 ms | 14.0, 17.6, 18.3 ms |
| Open and read 4 KiB | 0.14, 0.15, 0.20 ms | 0.20, 0.23, 0.57 ms |
| Append and publish | 6.6, 7.1, 9.0 ms | 8.6, 12.0, 12.3 ms |
| Four overwrites and publish | 735 ms (one first round) | 14, 16, 21 ms |
| `fs put` of 1 GiB; `fs cat` (two runs each) | 3.0; 1.7 to 1.9 s | 5.7 to 5.8; 3.8 s |

Format 1's slow second-round writes have no known cause, and are not a gain of format 2: its `put` is twice as fast. Per MiB, SHA-256 takes 750 µs of CPU and the cipher 330 µs
(850 on Java 17), of which plain AES-CTR is 40 and the rest is the key derivation and schedule of each leaf. So a cached read is ten times slower than before, and one stream is bound to about 900 MB/s.
Chunks are independent, so several cores could share a stream without a new format; that was not built. `fs cat` took 25 s until the launcher enabled the optimizing compiler for it.
