/*
 * L9: two directories never move into each other, although both movers resolve their paths from
 * stale copies, and the leaf's mover asks for no confirmation.
 */

mtype = { LOCAL, REMOTE, IN_OTHER };

/* Where the leaf's entry is. LOCAL is its child partition. */
mtype leafLocation;
/* Where the other mover expects it. */
mtype locator;
bool leafRenamed, leafLocked;
bool outerLocked, outerPrepared, outerMoved;

proctype moveOuterIntoLeaf() {
  bool confirmed;
  outerLocked = true;
  confirmed = !leafLocked && leafLocation == locator;
#ifdef WITHOUT_ENTRY_CHECK
  outerPrepared = true;
#else
  outerPrepared = locator != LOCAL || leafLocation == LOCAL;
#endif
  atomic {
    outerMoved = confirmed && outerPrepared;
    assert(!outerMoved || leafLocation != IN_OTHER);
    outerLocked = false
  }
  /* The intent becomes an entry, or is aborted. */
  outerPrepared = outerMoved
}

proctype moveLeafIntoOuter() {
  bool allowed;
  if
  :: atomic { leafLocation == REMOTE -> leafLocation = LOCAL; leafRenamed = true }
  :: skip
  fi;
  leafLocked = true;
  if
  :: !outerLocked && !outerMoved -> leafLocation = IN_OTHER
  :: atomic {
       allowed = leafLocation == LOCAL;
#ifndef WITHOUT_RENAME_CHECK
       allowed = allowed && !leafRenamed;
#endif
#ifndef WITHOUT_LOCK_CHECK
       allowed = allowed && !outerPrepared;
#endif
       if
       :: allowed && !outerMoved -> leafLocation = IN_OTHER
       :: else
       fi
     }
  fi;
  assert(!outerMoved || leafLocation != IN_OTHER);
  leafLocked = false
}

init {
  if
  :: leafLocation = LOCAL
  :: leafLocation = REMOTE
  fi;
  locator = leafLocation;
  run moveOuterIntoLeaf();
  run moveLeafIntoOuter()
}
