# Ids after a restore

A restore loaded each partition's id counter as it was saved, so the restored cluster allocated again the ids that the original had allocated
after the backup. Handles, expected ids, lock sessions and watches all name their object by such an id, and the restored secret keeps handles valid.
A client that outlived the restore could therefore mistake a new file for its own. In `BackupTest`, all eight ids of an import were repeated.

## Options

- **Sign the cluster id into handles.** This misses the ids that are not signed: expected ids, lock sessions and a mount's inodes. It also voids the
  handles of files that are in the backup, and the frontend would need the id before it has read a partition.
- **Skip a constant.** Two restores of one backup would then share their ids, and a client can outlive both.
- **Skip in proportion to the backup's age.** This depends on the clock, and a bulk import allocates millions of ids in one commit.
- **Skip a constant and an offset from the new cluster id.** Chosen. It stores nothing new, and a repeated restore computes the same counter.

## Numbers

The constant is 2^34, or 17 billion ids per partition since the backup. The offset is below 2^36. Two restores of one backup that each allocate N ids
in a partition overlap with a probability of 2N / 2^36: 1 in 34,000 for a million. The counter's 47 bits allow at least 1,600 successive restores.
After two or more, ids may exceed 2^53, which a JSON parser that uses doubles rounds.
