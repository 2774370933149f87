/*
 * L8: no entry is added to a removed directory, although every writer resolves its path from a
 * stale copy and no lease ever expires. One partition has the directory's entry and another its
 * children. A replaced owner keeps running; only its commits fail.
 */

#define EPOCH_COUNT 2

/* The store. */
byte parentEpoch, childEpoch;
bool removed, hasChild, storedWatermark;

/* The memory of each epoch's owner. */
bool locked[EPOCH_COUNT];
bool mayBeRemoved[EPOCH_COUNT], confirmed[EPOCH_COUNT];
byte confirmationSequence[EPOCH_COUNT];

active proctype takeOver() {
  do
  :: atomic { parentEpoch + 1 < EPOCH_COUNT -> parentEpoch++ }
  :: atomic {
       childEpoch + 1 < EPOCH_COUNT ->
       childEpoch++;
#ifndef WITHOUT_WATERMARK
       mayBeRemoved[childEpoch] = storedWatermark;
#endif
     }
  :: break
  od
}

active proctype removeDirectory() {
  byte parent, child;
  bool wasEmpty;
  atomic { !locked[parentEpoch] -> parent = parentEpoch; locked[parent] = true }
  child = childEpoch;
  atomic {
    wasEmpty = !hasChild;
    mayBeRemoved[child] = true;
    confirmed[child] = false;
#ifndef WITHOUT_SEQUENCE
    confirmationSequence[child]++;
#endif
  }
  if
  :: atomic { wasEmpty && child == childEpoch -> storedWatermark = true }
     if
     :: atomic { parent == parentEpoch -> removed = true; assert(!hasChild) }
     :: skip
     fi
  :: skip
  fi;
  locked[parent] = false
}

active [2] proctype addEntry() {
  byte parent, child, sequence;
  bool exists;
  parent = parentEpoch;
  atomic { child = childEpoch; sequence = confirmationSequence[child] }
  atomic {
#ifndef WITHOUT_LOCK_WAIT
    !locked[parent];
#endif
    /* A replaced owner has not seen a later removal. */
    exists = !removed || parent != parentEpoch
  }
#ifndef WITHOUT_FENCE
  exists = exists && parent == parentEpoch;
#endif
  atomic {
    if
    :: !mayBeRemoved[child] || (exists && sequence == confirmationSequence[child]) ->
       confirmed[child] = true
    :: else
    fi
  }
  atomic {
    if
    :: confirmed[child] && child == childEpoch -> hasChild = true; assert(!removed)
    :: else
    fi
  }
}
