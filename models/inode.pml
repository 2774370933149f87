/*
 * Links and unlinks of one file, which its inode's owner decides without a lock (H3), and a stat
 * that reads the inode without a copy (H4). rename.pml covers the durability of each commit.
 *
 * Properties: the link count is the number of names whenever none is in doubt, and a stat returns
 * a count that the file had during the call, at an instant when the name existed.
 */
#define MAX_VERSION 4

/* The owners of the two names. */
bool linked[2], in_doubt[2];
byte version[2];

/* The inode's owner. decided_linked is each name as of its last decision. */
byte link_count;
bool decided_linked[2];

/* The read of the inode that is in flight from the owner of name 0. */
bool read_sent, read_served;
byte read_count;

/* The stat of name 0. valid_counts is a bit set. */
bool stat_running, awaits_next_read;
byte stat_version, valid_counts;

active [2] proctype Writer() {
  byte count_at_prepare;
end:
  do
  :: d_step { version[_pid] < MAX_VERSION -> in_doubt[_pid] = true; count_at_prepare = link_count };
     d_step {
#ifdef WITHOUT_COUNT_AT_DECISION
       link_count = count_at_prepare;
#endif
       decided_linked[_pid] = !linked[_pid];
       link_count = (linked[_pid] -> link_count - 1 : link_count + 1);
       valid_counts = valid_counts | (decided_linked[0] << link_count)
     };
     d_step { linked[_pid] = decided_linked[_pid]; version[_pid]++; in_doubt[_pid] = false }
  od
}

active proctype Reader() {
end:
  do
  :: d_step { !read_sent -> read_sent = true } /* Another stat. */
  :: d_step {
       !stat_running && linked[0] && !in_doubt[0] ->
       stat_running = true;
       stat_version = version[0];
       valid_counts = 1 << link_count;
#ifndef WITHOUT_NEXT_READ
       awaits_next_read = read_sent;
#endif
       read_sent = true
     }
  :: d_step { read_sent && !read_served -> read_served = true; read_count = link_count }
  :: d_step { read_served && awaits_next_read -> read_served = false; awaits_next_read = false }
  :: d_step {
       read_served && !awaits_next_read ->
       if
#ifdef WITHOUT_VERSION_CHECK
       :: stat_running && !in_doubt[0] && linked[0] ->
#else
       :: stat_running && !in_doubt[0] && version[0] == stat_version ->
#endif
          assert(valid_counts & (1 << read_count))
       :: else
       fi;
       stat_running = false;
       read_sent = false;
       read_served = false
     }
  :: d_step { !in_doubt[0] && !in_doubt[1] -> assert(link_count == linked[0] + linked[1]) }
  od
}
