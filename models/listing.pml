/*
 * F3: a page of a split directory is atomic. One file moves between two fragments by two-phase
 * commit, while a listing reads both and then validates both. Range locks may expire at any time,
 * so they are not modelled.
 */

byte holder;
bool stored[2], inDoubt[2], changed[2];

active proctype renameFile() {
  byte moveCount;
  stored[0] = true;
  do
  :: atomic { moveCount < 3 -> moveCount++; inDoubt[1 - holder] = true }
     atomic { stored[holder] = false; changed[holder] = true; holder = 1 - holder }
     atomic { stored[holder] = true; changed[holder] = true; inDoubt[holder] = false }
  :: break
  od;
  /* A rename out of the directory, which another partition decides. */
  inDoubt[holder] = true;
  holder = 2
}

active proctype listDirectory() {
  byte index, holderAtMerge;
  bool page[2], valid = true;
end_start:
  stored[0];
  for (index : 0 .. 1) {
end_read:
    atomic { !inDoubt[index] -> page[index] = stored[index]; changed[index] = false }
  }
  holderAtMerge = holder;
  for (index : 0 .. 1) {
    atomic {
#ifndef WITHOUT_CHANGE_CHECK
      valid = valid && !changed[index];
#endif
#ifndef WITHOUT_DOUBT_CHECK
      valid = valid && !inDoubt[index];
#endif
    }
  }
  assert(!valid || (page[0] == (holderAtMerge == 0) && page[1] == (holderAtMerge == 1)))
}
