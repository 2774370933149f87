# A trash for every user

**Problem.** Hadoop's trash creates `/user/NAME/.Trash` and its ancestors with mode 700. The first user owned `/user`, and the second was denied.

| Option | Outcome |
|---|---|
| Create `/user` with mode 1777 | Its first user owns it, and can rename or replace every home directory. |
| Create `/user` when the store is formatted | Existing clusters lack it, and a new namespace is not empty. |
| A trash of `/.Trash-NAME` | Tools and operators expect the path of HDFS. |
| A `mkdir` option, valid for `/user` only, that copies the root's owner and mode (chosen) | `/user` is exactly as open as the root. |

Anyone can then create another user's home first, and could read what that user deletes. The trash is therefore used only if its user owns it.
python-hdfs creates it with the default mode of 755, so the adapter creates it first, with 700.
