/*
 * A recursive delete and the writers below it, as in SubtreeGuard, WatchedSubtree and RemovalCheck.
 * The top directory has one subdirectory, in which writers add and remove an obstacle. A write of an
 * entry invalidates its copies first, so each writer decides on the current flags and watch id.
 *
 * Property: the delete succeeds only while there is no obstacle.
 */
#define MAX_WATCH_ID 3

#if defined(WITHOUT_ANNOUNCEMENT)
#define ANNOUNCED true
#elif defined(WITHOUT_ID_COMPARISON)
#define ANNOUNCED (announced_id > 0)
#else
#define ANNOUNCED (announced_id == watch_id)
#endif

bool top_flag = true, child_flag = true, obstacle, deleted;
byte watch_id;

/* The check, in the memory of the owner of the top's entry. */
bool checking, awaits_first_round, suspected, unvisited, obstacle_found;

active [2] proctype Writer() {
  byte announced_id;
end:
  do
  :: top_flag = false
  :: d_step {
#ifndef WITHOUT_TOP_DOWN_CLEARING
       !top_flag ->
#endif
       child_flag = false
     }
  :: d_step { checking -> suspected = true; announced_id = watch_id }
  :: d_step {
       !deleted && !child_flag && (watch_id == 0 || ANNOUNCED) -> obstacle = true
     }
  :: obstacle = false
  od
}

active proctype Owner() {
end:
  do
  :: d_step { !checking -> checking = true; awaits_first_round = true }
  :: d_step { /* A takeover, or the end of a denied check. */
       checking = false; suspected = false; unvisited = false; obstacle_found = false
     }
  :: d_step { /* A round. */
       checking && (awaits_first_round || suspected) && watch_id < MAX_WATCH_ID ->
#ifdef WITHOUT_NEW_WATCH_ID
       watch_id = 1;
#else
       watch_id++;
#endif
       awaits_first_round = false; suspected = false; unvisited = true
     }
  :: d_step { unvisited -> unvisited = false; obstacle_found = obstacle_found || obstacle }
  :: d_step {
       top_flag || (checking && !awaits_first_round && !suspected && !unvisited && !obstacle_found) ->
       assert(deleted || !obstacle);
       deleted = true
     }
  od
}
