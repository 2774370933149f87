/*
 * L10 and L11: nothing is added below a deleted directory, although no lease ever expires for its
 * holder. The directory's entry is in one partition, whose first owner is replaced but keeps
 * running. A writer has a copy of the entry, and commits in another partition.
 */

/* The store. */
bool deleted, fenced;
byte writerEpoch;

/* The coordinators: the drops that the next renewal of each process delivers. */
bool writerDrop, oldOwnerDrop;

/* The writer's memory. */
bool hasCopy = true, claimConfirmed = true, hasNewEpoch;
byte dropCount, claimedEpoch;

/* The old owner's memory: the writer's drop count at its last renewal. */
bool serving = true;
byte verifiedDropCount;

active proctype deleteDirectory() {
  oldOwnerDrop = true;
  if
  :: atomic { hasCopy = false; hasNewEpoch = true } /* The broadcast is acknowledged. */
  :: writerDrop = true;
#ifndef WITHOUT_FENCE
     fenced = true
#endif
  fi;
  deleted = true
}

active proctype runOldOwner() {
  do
  :: atomic { serving = serving && !oldOwnerDrop; verifiedDropCount = dropCount }
  :: break
  od
}

active proctype runWriter() {
  byte epoch;
  bool wasDeleted;
  do
  :: atomic { /* A renewal. */
       if
       :: writerDrop -> writerDrop = false; hasCopy = false; dropCount++
       :: else
       fi;
       claimConfirmed = true
     }
  :: atomic { /* A claim. */
       writerEpoch < 2 -> writerEpoch++; claimedEpoch = writerEpoch; fenced = false;
#ifndef WITHOUT_CLAIM_RENEWAL
       claimConfirmed = false
#endif
     }
  :: atomic { /* A fetch from the old owner. */
       (serving &&
#ifndef WITHOUT_MIN_EPOCH
        !hasNewEpoch &&
#endif
#ifndef WITHOUT_FETCH_RENEWAL
        verifiedDropCount == dropCount &&
#endif
        true) -> hasCopy = true
     }
  :: /* A write that is decided before the delete precedes it, whenever it commits. */
     atomic { hasCopy && claimConfirmed -> epoch = claimedEpoch; wasDeleted = deleted };
     assert(!wasDeleted || fenced || epoch != writerEpoch)
  :: break
  od
}
