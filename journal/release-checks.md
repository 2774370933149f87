# Checks of release 0.2 as a user

Somebody who wrote none of the code followed the manual with the archive of d9d1b94e, unpacked outside the checkout. Other work kept the 32-core machine at a load of 60 to 200, so no time below is a measurement of speed.

## Upgrade and restore of formats 1 to 4

Each earlier release wrote a local cluster through its own mount:

- Nested and moved directories, a deleted tree, and files of 0 bytes to 20 MiB, some of them appended to, patched or truncated.
- Symbolic links, special modes, another owner, an explicit mtime, and a name with a line feed.
- From format 2 on, hard links, a FIFO, extended attributes and an `--own-source` import. Version 0.1 refuses the first three and has no such import.
- A directory of 400 files. With `namenode.split.rate=3`, formats 3 and 4 split it into 16 fragments.

A script listed every entry's type, size, SHA-256, link target, mode, owner, inode number, mtime, ctime, link count and attributes. The old release then took a backup. The new version upgraded the data by the changelog, and separately restored that backup after the import's source was moved away.

In both clusters the listing was compared, and `fsck --checksums` ran. The same appends, overwrites, renames, links and deletes were then applied to the cluster and to a local copy of the tree. After the collector had run with a retention of 2 s, names and bytes were compared with the local copy, and fsck ran again.

| Format | Release | Entries | Differences after the upgrade, and after the restore |
|---|---|--:|---|
| 1 | 7fcc23b | 421 | `st_ino` |
| 2 | 7440758 | 429 | `st_ino` |
| 3 | 453971e3 | 429 | The split directory's mtime and ctime are 250 ms earlier |
| 4 | eca71bdc | 429 | None |

No byte differed, and every fsck was clean. The mount has derived `st_ino` differently since the second preview. That preview reported a split directory's times up to 250 ms after its last change, and they are now exact.

The other steps worked as the manual says. These were `fs rewrite -R /` for format 1, the trash after `trash set`, the refusal of the old backup directory, and the deletion of an owned source with the link `import-0`. Old tokens worked after the restores of format 1 with the old secret, format 3 with `--keep-tokens`, and format 4. Format 2 was restored without that option, and its token was refused.

Old programs fail with status 1. Their stores name both formats, and their clients name both protocol versions. Three messages of 0.1.0 are misleading and cannot be changed: its `fsck` and `status` say that the servers do not answer, and its `restore` says that a new backup has no `manifest.json`.

Not covered: PostgreSQL, systemd units, separate machines and the rollback.

## The fixture of format 5

`format-version-5.zip` holds a store and two generations of a backup, with inline blobs and a trash. The first attempt had no split directory, because the names of a sole caching client do not count towards a split. An uncached `spate fs touch` made one.

A demo happened to draw the base port 16900, which the fixture of format 4 needs. That test could therefore fail beside any integration test, so automatic ports now start at 17,000.

## First commands

The quickstart and both Java examples passed. In a fresh clone, `bin/spate demo` built and started its cluster. On five cores that several other clusters used, it fell to under 100 operations a second, and was stopped after 150 s of load. On eight less busy cores it passed in 111 s, with 269,376 operations and no wrong answer.

| Example | Shared cores | Outputs | Exit status | Longest stall, if over the limit of 5.6 s |
|---|--:|---|--:|---|
| Snakemake, with 140 faults | 8 | Identical | 0 | |
| Cromwell | 6 | Identical, compared by hand | 1 | 13.9 s |
| Spark | 6 | Identical, compared by hand | 1 | 15.3 s |
| Copy, of 3,139 entries | 6 | Identical | 1 | 6.7 s |
| SQLite, first run | 3 | Not compared | 1 | 24.0 s |
| SQLite, second run | 3 | Identical | 1 | 8.6 s |

No answer was wrong, and fsck found no damage. Each failure is the stall bound of the chaos run that injects a fault every 1.5 s. In the one log that was read in full, namenodes were killed faster than the busy machine started them. On ba116a68, with 16 to 18 cores that ran little else, Cromwell, Spark, the copy (of a smaller environment) and SQLite each passed in one run, within the same bound.

The scripts used to stop at that failure without a cause, and before the comparison. They now print the cause and compare the outputs, and still fail. The bound is unchanged. The Spark example also looked for its jar where only a checkout has it.

## Files that users write

Samples were rewritten as editors and people save them, with other line endings, byte-order marks, spacing, quotes and spellings. None was misread, and none crashed the command.

| File | Variants | Same result | Rejected |
|---|--:|--:|---|
| Properties with `content.url`, for `fs cat` from MinIO | 21 | 18 | An empty value, quoted values and an empty file. Each message names a setting |
| A trace, for `bench replay` | 33 | 18 | 14 with invalid JSON, invalid values or no lines. Each message names the cause |

The remaining trace variant changed the locale, and broke the script that printed the result. Trailing slashes in `content.url` and `content.s3.endpoint` are accepted. `s3a://`, an upper-case scheme, a missing scheme, quotes and an endpoint with a path are refused with the expected form.

## Simulator

Seeds 1 to 100 and 100,001 to 115,000 passed on d9d1b94e, and seeds 120,001 to 130,000 on a955cfad. Seeds 200,001 to 230,000 passed on the code of 61d60850, which differs from the release's servers by one rule for ejections. That is 55,100 with no failure. A run from seed 115,001 got about one core, and was stopped before it reported. With `spate simulate --seed FIRST --count 2000 --threads 4`, a seed took 0.19 to 0.39 CPU seconds. The first 100 took 1.35 each, and a run of 1,000 took 0.52, so a short run overestimates the cost.

## Scripts of earlier bugs

All 198 scripts that reproduce earlier bugs passed on ba116a68, with the trash on, and so did the [independent audit](independent-audit.md).

## Against the first version

`bench/burst.sh 100k` alternated on one 32-core machine. No operation was wrong or unfinished. Pairs are reads / writes.

| Commit | Worst-window p99, ms | Server CPU per operation, µs | Stolen core-seconds |
|---|---|---|---|
| e127f6e | 33,423 / 33,292, 1,655 / 1,876, 1,065 / 1,343 | 415, 299, 297 | 35, 3, 8 |
| f16a6819 | 18 / 53, 9.7 / 28, 12 / 32 | 205, 192, 183 | 39, 2, 15 |
