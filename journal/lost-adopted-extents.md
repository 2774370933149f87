# Lost extents of adopted files

Seventeen one-byte writes to an adopted file of 20 MiB turned other bytes into holes, and `fsck` was clean.

`ExtentMap.put` merged two adjacent extents if their blob keys were equal and their blob offsets consecutive. A page reference and an
adopted extent both have an empty key, and the first page's length is the next extent's offset in the source. So opening the second page
appended its first extent to the reference to the first page. The property test had only blobs. Now pages never merge, sources must
be equal, and the test also starts from an adopted file.

## Recognizing the damage

| Evidence | Result |
|---|---|
| An adopted file with a hole | Rejected: punching a hole or extending the file gives the same |
| A page reference that is longer than its page | Exact, and gives the range. It disappears when that page is next rewritten |
| The source's reference count exceeds its extents | The merge happened before the old extents were counted, so the surplus survives later writes. A count of 1 is not stored, so a single loss disappears with the source's last extent |

`fsck` uses the last two, for files that have a hole. A reader fails on the first of them, where it used to return zeros.
On files that the faulty build had damaged, it reported one without later writes and one with 60, and missed one that `spate fs rewrite` had copied.
It reported neither two sparse files nor one that had been overwritten whole.
Nothing is repaired automatically: once the range is unknown, a lost extent looks like a hole that a user made.
