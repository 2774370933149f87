/*
 * F2: a split hides no name. A name that is stored in the base is in the filter, although every
 * writer resolves its path from a stale copy and no lease ever expires. One partition has the
 * directory's entry and another is the base. A replaced owner keeps running; only its commits fail.
 */

#define EPOCH_COUNT 2

/* The store. One name is modelled. */
byte parentEpoch, baseEpoch;
bool split, inFilter, inBase, intentStored, storedWatermark;

/* The memory of each epoch's owner. */
bool locked[EPOCH_COUNT];
bool sealed[EPOCH_COUNT], confirmed[EPOCH_COUNT], confirmedSplit[EPOCH_COUNT];
bool collecting[EPOCH_COUNT], collected[EPOCH_COUNT];
byte confirmationSequence[EPOCH_COUNT];

active proctype takeOver() {
  do
  :: atomic { parentEpoch + 1 < EPOCH_COUNT -> parentEpoch++ }
  :: atomic { baseEpoch + 1 < EPOCH_COUNT -> baseEpoch++; sealed[baseEpoch] = storedWatermark }
  :: break
  od
}

active proctype splitDirectory() {
  byte parent, base;
  bool filter;
  atomic { base = baseEpoch; collecting[base] = true }
  atomic { collected[base] = collected[base] || inBase }
  atomic { parent = parentEpoch; locked[parent] = true }
  atomic {
    filter = collected[base];
#ifndef WITHOUT_LOCKED_NAMES
    filter = filter || intentStored;
#endif
    sealed[base] = true;
    confirmed[base] = false;
    confirmationSequence[base]++
  }
  if
  :: atomic {
#ifndef WITHOUT_FENCE
       base == baseEpoch ->
#endif
       storedWatermark = base == baseEpoch
     }
     if
     :: atomic { parent == parentEpoch -> split = true; inFilter = filter; assert(inFilter || !inBase) }
     :: skip
     fi
  :: skip
  fi;
  locked[parent] = false
}

/* A writer that knows of the split adds another name, whose hash selects the base. */
active [2] proctype addEntry() {
  byte parent, base, sequence;
  bool expectedSplit, matches, prepared;
  if
  :: expectedSplit = split
  :: skip
  fi;
  atomic { parent = parentEpoch; base = baseEpoch; sequence = confirmationSequence[base] }
  atomic {
#ifndef WITHOUT_LOCK_WAIT
    !locked[parent];
#endif
    matches = parent == parentEpoch && expectedSplit == split
  }
  atomic {
    if
    :: !sealed[base] || (matches && sequence == confirmationSequence[base]) ->
       confirmed[base] = true; confirmedSplit[base] = expectedSplit
    :: else
    fi
  }
  atomic {
    prepared = !expectedSplit && confirmed[base] && base == baseEpoch && !intentStored;
#ifndef WITHOUT_CONFIRMED_SPLIT
    prepared = prepared && !confirmedSplit[base];
#endif
    intentStored = intentStored || prepared
  }
  /* Whoever owns the base applies the intent, without a confirmation. */
  atomic {
    if
    :: prepared ->
       intentStored = false;
       inBase = true;
#ifndef WITHOUT_COLLECTED_WRITES
       collected[baseEpoch] = collecting[baseEpoch];
#endif
       assert(!split || inFilter)
    :: else
    fi
  }
}
