# Times and extended attributes in an entry's row

Rows of version 0.1 had to keep their meaning, and a row that uses nothing new should not grow.

- **Nanoseconds** are a separate field of 0 to 999, which is absent unless a program sets it. One 64-bit count of
  nanoseconds would have ended in 2262 and needed a conversion of old rows.
- **The atime** is absent while it equals the mtime, which is what 0.1 showed. The first write stores it, in 10 bytes. An offset
  from the mtime would take about 4, but the history checker could not have compared it while the mtime is unknown.
- **The mtime of a write** comes from the mount, which estimates the service's clock from replies. Sending the write's age
  instead needs no estimate, but each request's latency would then reorder writes that are close together. The namenode
  clamps the time between the file's ctime and now, so a writer cannot backdate a file.
- **Extended attributes** are in the row, so rename, delete, backup and caching need no change, and replies omit them. They are
  encoded last and end with their count, so a stat of any other row pays one more comparison and parses nothing. The limit of 4,096 bytes keeps
  a page of 1,000 rows within a frame between servers. Larger values would need rows of their own.
