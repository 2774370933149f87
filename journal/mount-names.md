# Names that are not UTF-8

Old archives and instruments produce Latin-1 names, and the mount refused them with `EILSEQ`. Hadoop, WebHDFS and the
Java client need a `String`, and version 0.1 could store every valid UTF-8 name, so no escape made of ordinary characters is free.
The options were compared on paper.

| Escape | Problem |
|---|---|
| `%E9`, `\xE9`, or private-use characters as in Cygwin | Each is a name that 0.1 could store, which would change its meaning. |
| Lone surrogates, as in Python | They have no UTF-8 form. Hadoop's `Text` and Protocol Buffers strings cannot hold them, and the audit log's writer would throw. |
| NUL and two hexadecimal digits | It cannot be a command-line argument, so `spate fs` converts at its boundary. |

NUL won: it is valid in all those encodings, and no stored name has it.

The second choice was where to convert. Storing the raw bytes would have broken the upper bound of name ranges (the byte 0xFF),
needed a second field for link targets, and touched every place that turns a name into text. So the store holds the
text form, and only the mount, the import and the command line convert. A stored name can have 765 bytes, and listings are
in the order of the text form. Only the canonical escape is accepted, or two entries could show the same bytes.

## Opens that race with other mounts

The kernel repeats a call once after `ESTALE`, which eight processes that create and delete one lock file exceeded. A create that finds the file now opens it in the mount, after its own
permission check, because the kernel makes none for a file that it believes new. An open whose file was deleted after the lookup gets the deleted file, as on a local disk.

## Inode numbers

Ids of one directory advance by 65,536, so their low 32 bits repeated after 65,536 entries, and cpio took two files for hard links of one. A random bijection would still give
a directory of 66,000 entries a 40% chance of a collision. The low bits are instead the partition's counter plus a multiple of the golden ratio:
8,192 partitions start more than 250,000 apart, and one directory repeats only after 2^32 ids.
