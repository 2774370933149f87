# One message for each kind of peer request

`PartitionRequest` had 17 fields beside its kind, and `PartitionReply` had 20 without one. A reply's `attributes` was a fetched entry, the entry that a step had replaced, or an inspected directory.
Only comments said which kind used which field.

| Option | Verdict |
|---|---|
| Every field in its kind's message | Rejected: most kinds name a directory and an entry, and would repeat those two fields |
| **The routing fields, the priority, the directory and the name stay common** | Chosen. All others moved, and the reply has a `oneof` |
| Three kinds for fetches of an entry, a page and an inode | Rejected: the fence fields of a copy would be stamped and checked in three places. They are one `fetch` with a target |

No exchange changed, only its encoding in the unreleased wire version 3. 1,000 simulator seeds passed. The cost of the nested messages was not timed.
