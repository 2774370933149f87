# Shares, packs and holds for backups

**Problem.** A backup ran on one machine, paid a file and an fsync per blob, and stopped all collection. For 2 billion small files that extrapolated to 11 to 16 days.
The rejected options below were rejected on paper.

## Dividing the contents

| Unit | Verdict |
|---|---|
| A range of partitions, as in fsck | One directory of large files falls to one share, and a pack index per partition copies a renamed file again |
| Partitions, with one index of all packs | Every share loads billions of rows first |
| **4,096 buckets by the blob's random key** | Balanced, and stable under renames. A bucket's list fits in memory, so there is no global index, and one thread owns its packs |

Every share reads all segments and sorts its own blobs into buckets in a temporary file. That also works for backups of formats 1 and 2. The price is that adopted files are read
in hash order, not by directory. Copying and loading the metadata, and pruning, still run on one machine, and bound what more shares can gain.

Shares meet only in a directory, under a lock. If one share waited for the others, as in fsck, its death would end the job. A restore's shares meet in the new content directory,
because the backup may be read-only. A backup without shares never resumes an old cut, since it promises every write before its own start.

## Packs

The earlier objection to packs was their index. Now each pack has its own, at both ends, so that one damaged block or a truncation loses only the blobs that it hits.
Blobs above 512 KiB keep a file each, so pruning never rewrites them. A pack is rewritten once a tenth of it is unused; without that bound, 1% of churn would rewrite nearly every pack.

A repeated backup still reads every copy by default, because nothing cheaper finds a flipped bit. `--verify-every` rotates over the buckets instead, and needs no record of past reads.

A restore writes small blobs under their final names and calls `syncfs` once per share. A repeated restore finds a partial blob by its seal.

## The hold

| What the collector keeps | Verdict |
|---|---|
| All garbage after the cut | Nearly the old suspension: a burst deletes mostly what it has just created |
| The exact set, as a Bloom filter | Gigabytes for each collector, and known only after the scan |
| **Garbage after the cut, of files whose id was allocated before it** | Two numbers per partition. It also keeps new blobs of an old file that is overwritten repeatedly |

A lock alone would end between two shares, and a timeout alone would fail a paused backup. So a hold lasts while either does. Without shares there is no timeout, and a dead process frees it at once.
It is a file, not a row, because a backup needs no namenode.

## Measurements

`bench/backup.py --files 20000`, with 32 threads on 4 cores of a machine whose load average was 20 to 80. The cells have the seconds for 20,000 and 200,000 files of 8,000 bytes,
and the CPU time per additional file. The builds ran one after another, not alternately.

| | Before | Buckets, packs and one sync | After the profile below |
|---|---|---|---|
| First backup | 15.3, 67.4 s; 593 µs | 8.1, 14.0 s; 99 µs | 12.6 and 8.6, 13.9 and 10.1 s; 96 µs |
| Repeated | 5.4, 13.5 s; 97 µs | 4.3, 8.7 s; 71 µs | 6.1 and 4.8, 6.3 and 7.5 s; 46 µs |
| Repeated, `--keep 1` | 6.3, 21.7 s; 149 µs | 5.0, 8.3 s; 55 µs | 9.7 and 6.5, 7.1 and 8.7 s; 43 µs |
| Repeated, `--verify-every 30` | | 4.9, 7.0 s; 43 µs | 7.3 and 5.0, 6.0 and 6.7 s; 35 µs |
| Restore | 16.7, 39.3 s; 338 µs | 16.4, 22.0 s; 94 µs | 13.8, 25.5 s; 145 µs |
| First backup, adopted | 17.5, 121.1 s; 1,838 µs | 9.7, 35.0 s; 492 µs | 13.2, 17.0 s; 166 µs |
| Restore, adopted | 21.7, 66.8 s; 623 µs | 20.4, 52.8 s; 391 µs | 28.4, 44.8 s; 231 µs |

The old build extrapolates to 161 h for a first backup of blobs, and 25 h for a repeated one. For the new one these sizes are too small: startup, compilation and 4,096 buckets cost more
than the files, and one slope came out negative.

| Change from the profile | Gain |
|---|---|
| A reader of an adopted file no longer tests the descriptors that other readers hold | None with a warm page cache: 27.7 and 24.5 s of CPU time before, 27.3 and 27.4 s after, for 100,000 files. With a cold one, where threads wait with their files open, it is the likely cause of the step from 492 to 166 µs |
| One writer at a time for the table of replaced sources | The contents of 100,000 adopted files were restored in 14.6 s instead of 25.7 s, in one run each |
| Fewer copies of each buffer | Not measured alone |

## Found on the way

- I expected 8,192 pages of inline contents to exceed a frame. They do not, because the store splits a large result. Bounding the scan by bytes, which still saves memory, then returned 509 of 5,000 rows:
  the split had dropped the result's `truncated` flag.
- A backup during the rename of an adopted file leaks no pages. `RestoredTrees` had fixed that, and a test now restores such a backup and lists the pages.

## On an idle machine

One run of da9e83c6 on 8 cores:

| | 30,000 files, s | 300,000 files, s | Per file | CPU per file | 2 billion files |
|---|---|---|---|---|---|
| first backup, adopted | 4.5 | 13.3 | 32.4 µs | 203 µs | 18.0 h |
| restore, adopted | 13.7 | 35.6 | 81.0 µs | 218 µs | 45.0 h |
| first backup | 4.6 | 9.7 | 18.7 µs | 96 µs | 10.4 h |
| repeated backup | 3.4 | 4.6 | 4.1 µs | 34 µs | 2.3 h |
| repeated, --keep=1 | 3.4 | 5.1 | 6.1 µs | 34 µs | 3.4 h |
| repeated, --verify-every=30 | 3.0 | 4.2 | 4.1 µs | 28 µs | 2.3 h |
| restore | 8.5 | 16.3 | 29.0 µs | 77 µs | 16.1 h |
