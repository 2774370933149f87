# Knowing who still uses a blob

**Problem.** A killed `put` or gateway left its entry and blobs for good. A deleted file became unreadable on NFS after `content.retention`, although it was open.
The 257th writer evicted the first. A collector that started before its directory was mounted prepared the mount point, and consumed garbage records there.
The rejected options were rejected on paper.

## Dead writers

| Option | Verdict |
|---|---|
| Scan the content directory for old blobs | Nothing finds a file by its id, so the collector cannot tell whether a blob is published. |
| Queue a check for each registration | One request of the collector for every file ever written. |
| One row per writer | It must follow renames, whose forwarding records the writer consumes. |
| **One marker row per entry that has writers** | Every write of the entry rewrites it blindly, so it follows renames for free. Closing deletes it. |

The same marker asks for the release of detached pages and for compaction. A key is now reserved before each blob is created, and an edit may name only reserved keys.
That also covers the retry of an upload, whose blob used to be unknown to the namenode.

A temporary file is deleted when its writer expires under that same name. The upload renames it before it unregisters, because closing first would leave a moment in which a crash leaks it.

The timeout is an hour. A shorter one fails suspended jobs; a longer one lets dead writers fill a file's 1,024 slots. The first version would have expired every live writer
in the first pass after a long outage, so the collector now waits for two renewals after it starts or loses contact.

## Open readers

The collector reads all pins at the start of a pass, and collects only records that were already old enough then. It queues a held record again, so that
it blocks no other. A pin has a version, so a writer that publishes for hours does not hold its own old blobs.

The first design pinned only the files that were open at a timer's tick, because garbage outlives its commit by `content.retention` anyway. It deleted open files in two reproduced ways, and two found by reading:

| Fault | Fix |
|---|---|
| A client that froze before the tick had only `content.retention`, not `content.lease.timeout` | The pin is stored before the open returns |
| Above 2,000 files, each renewal moved the pins to new rows in random partitions, and a scan could miss both the old and the new row | A file stays in one set, and a set in one partition |
| A request of unknown outcome could overwrite a later set | After a failure the set continues under the next key |
| The collector asked for garbage by age, so a delayed request selected records younger than its scan | It sends an absolute time |

| How to pin in time | Verdict, on paper |
|---|---|
| Send the pin at once, in the background | A freeze just after the open still wins |
| Keep all garbage for `content.lease.timeout` | `content.retention` could no longer free space early |
| One commit per open | Turns an open of 0.2 to 0.6 ms into a commit, for each file of a `tar` or a Python import |
| Always mark the set as incomplete since some time, as in epoch-based reclamation | Free opens, but each killed `cat` delays all reclamation by an hour |
| **A commit for the first four opens of a burst, and the mark for the rest** | Chosen. Only a client that dies during a burst delays reclamation, and the namenode bounds that |

Each set has its own mark. With one mark per client, a scan could read a set before it lists a file, and the mark after its withdrawal.

## The marker file

The subdirectories cannot serve as the marker, because the old collector created them on empty mount points. So an upgrade needs `collector --init`, and reads work without it.
The marker names no cluster, so a client that is pointed at another cluster's initialized directory is not refused.

## Directory fsync

Encrypted blobs could live in listable directories, which anyone could fsync, but every local account would then see the size, owner and time of all files. So other accounts
rely on the file's fsync where that persists the name, and call `sync -f` elsewhere.
