# Listing a million entries

**Problem.** A listing during a burst should take 3 s. In pages of 1,000 entries it is 1,000 sequential requests. A page of a split directory takes three round trips, and one more if it is cold.

| Option | Outcome |
|---|---|
| **Pages of up to 10,000 entries and 1 MiB, after the first** | Chosen. The store's scans have the same size limit, and a link counts as the largest entry |
| **Ask the base for no more names than its filter was sized for** | Chosen. It returned a whole page each time, of which the listing used a sixteenth |
| **Send the validations before the merge** | Chosen. The merge no longer uses up the range locks' 32 ms. A page with links is still merged first, because its inodes must be read at the linearization point |
| **Read the next page from the store ahead** | Chosen, from the second page on |
| Still larger pages | Rejected on paper: a page already occupies an event loop for an estimated 20 ms |
| Skip the validation if no fragment has changed since the previous page | Rejected on paper: it saves the round trip that the merge now overlaps, and only in an idle directory |
| Request several ranges at once, from split points that the server suggests | Not built. It is the only option that divides the time per entry, and every client's listing loop would have to reorder pages |

## Measurements

Ten 4-core virtual machines ran `pipeline` at 62,500 operations/s with a fault every 10 s. A separate client listed a million files. The first listing of each series was cold.

| Directory | Pages of 1,000 | Pages of 10,000 |
|---|---|---|
| Split into 16 fragments, with the first two options | | 7.0, 4.6, 4.7 s |
| The same with all four, on other machines | 25.2 s | 5.0, 7.9, 5.7 s |
| Imported and not split, on those machines | 12.2 s | 7.0, 5.5, 5.9 s |

The second set had three slow machines, and its burst a worst-window p99 of 432 / 428 ms against 88 / 82. The series therefore do not show what the last two options gain.

**The target is missed.** From the two page sizes, a split directory costs about 22 ms per page and 3.5 µs per entry, and the other 7 ms and 5 µs. The time per entry alone exceeds 3 s,
because reading, merging, encoding and parsing a page do not overlap with those of the next. In a profile of three namenodes that listed a split directory, merging took 26%, encoding 19% and decoding 13%.
