# Bulk import and restore

**Problem.** Load 2.3 billion entries in minutes. Through the client, three namenodes imported 31,000
entries/s, at which rate it takes 20 hours.

## No shuffle

A directory's partition is the hash of its path, so a machine that generates a subtree produces rows for
every shard, while table files need all rows of a partition in key order.

- Generating by subtree and exchanging rows moves all uncompressed data over the network, and then sorts it. Not built.
- Choosing partitions by index instead of by hash is legal, but costs clients a redirect in every imported directory for good. Not built.
- Chosen: every process hashes all 300 million directory paths and keeps its own. That repeats the work 60
  times, but a share had its first partitions stored within 20 s.

One real share of 60 took 54 s and 113 CPU seconds for 38.4 million entries. A whole import of 34.5
million took 62 CPU seconds, 560,000 entries/s per core, so hashing is about 40% of a share. Both are
single runs on a busy 32-core machine. The budget was 10 minutes, so it was not optimized further.
Tables took 28 bytes per entry against a budget of 80, so `Attributes` needed no special encoding. The
generator's siblings share a name prefix, an owner and an hour, as a sequencer's outputs do; random names would take more.

Trees and listings are sorted and numbered in a temporary RocksDB, which gives them the generator's
interface, accepts any line order, and finds every input error before the first write. That stage is
serial and limits a listing to about 70,000 entries/s.

## Ids

Allocating from each row's own partition would need a counting pass, and a directory's children
could not know its id. So one commit raises a single partition's counter by the entry count, and an entry's
id is the first id plus its index. Every row then follows from the plan, which makes resuming trivial.

## Caches

A claim fences a namenode's writes, but not its cached reads, and it also erases the record of whom the
next owner must prove gone. So epochs alone do not make a direct write safe. Checking that no namenode
runs and then claiming has a race too. The order that works: read the epochs, see every coordinator refuse
connections, wait one lease, then claim conditionally on those epochs. A timeout is not a refusal.

The online import does not build in a staging directory and rename it, because every directory would be
hashed under the staging path. It builds in place under mode 0.

## Restore

A marker for "restore in progress" would have to be deleted afterwards. Instead a partition is accepted
if its rows are a prefix of the backup's, which covers an empty store and an interrupted restore with no
state. The cost: nothing stops an operator from starting namenodes on a partial restore. Outcomes are
copied, not replaced by a raised horizon, because a horizon would depend on the clock of the restoring machine.

## Bytes

An imported file had a size and an mtime but no bytes, so `rsync -a` onto it copied nothing and exited with 0. Copying cannot be the default at 2 billion files, so
an entry records its source. A million adopted files, with their paths, took 22 bytes each in a backup. `--copy` in bulk derives blob keys from a seed in the plan,
so resuming and abandoning need no list of blobs.

A live tree changes, and a changed source cannot resume an import, so "complete it, then delete it" was often impossible and the rows stayed for good. They are found
by their range of ids. The plan is marked first and deleted last: otherwise a resumed import would trust the markers of partitions whose blobs are gone.

The group bits of a file with an ACL are its mask. Importing them gave the owning group the rights of every named group, so the ACL is read and the mode reduced.

## Names in a listing

`BufferedReader` ends a line at CR too, so `Icon\r` became `Icon`. Splitting at LF fixed that name only. A test that generates every name and target of up to three
special characters found the rest: `Icon\n` leaves a line with one tab, which counted as blank, and a target that ends with LF leaves an empty line. The first is now an
error. For the second, the size of a link is the length of its target. Matching the missing bytes exactly against the blank lines was a wrong guess, which
a target that ends with a byte-order mark defeated; any shortfall before a blank line is an error. A name that imitates whole lines cannot be detected, hence the form with NUL.

## Hard links

A bulk import puts an inode into the partition of the file's first name, where a namenode would have put it, so every share derives it from the source alone. Online,
linking to the first name would make tasks wait for one that a bounded pool may never start, and a later pass would change the mtime of finished directories. So
whichever name is visited first creates the file, and a resumed import first looks for the other names.
