/*
 * One attempt of a cross-partition rename, as in TransactionCoordinator and
 * StoredIntent. Either owner may be replaced at any step, which loses what is not durable. Messages
 * stay deliverable forever, so they are delayed, lost and repeated.
 *
 * Property: whenever both names are readable, exactly one has the entry.
 */
#define MAX_INTENT_ID 2

/* Each partition has a state in its owner's memory and a durable one. */
typedef Source { bool has_entry = true; byte decided_intent };
typedef Destination { bool has_entry; byte intent };
Source source, stored_source;
Destination destination, stored_destination;

bool driver_running = true, in_doubt, resolution_acknowledged;
byte intent_count;

/* Messages, by intent id. outcome_sent[0] means aborted. */
bool prepared_sent[MAX_INTENT_ID + 1], outcome_sent[MAX_INTENT_ID + 1];

#define SOURCE_DURABLE (source.has_entry == stored_source.has_entry && source.decided_intent == stored_source.decided_intent)
#define DESTINATION_DURABLE (destination.has_entry == stored_destination.has_entry && destination.intent == stored_destination.intent)

inline decide_rename(intent_id) {
  driver_running && prepared_sent[intent_id] ->
  driver_running = false;
  source.has_entry = false;
  source.decided_intent = intent_id
}

active proctype SourceOwner() {
end:
  do
  :: d_step { decide_rename(1) }
  :: d_step { decide_rename(2) }
  :: d_step { stored_source.has_entry = source.has_entry; stored_source.decided_intent = source.decided_intent }
  :: d_step { /* A takeover. */
       driver_running = false;
       source.has_entry = stored_source.has_entry;
       source.decided_intent = stored_source.decided_intent
     }
  :: d_step { /* Sends the decision, or answers a query. */
#ifndef WITHOUT_DURABLE_DECISION
       SOURCE_DURABLE || source.decided_intent == 0 ->
#endif
#ifndef WITHOUT_ABORT_ON_QUERY
       driver_running = false;
#endif
       outcome_sent[source.decided_intent] = true
     }
  :: d_step { resolution_acknowledged -> source.decided_intent = 0 }
  od
}

inline resolve_intent(intent_id) {
  outcome_sent[intent_id] && destination.intent > 0 ->
  if
#ifdef WITHOUT_INTENT_ID
  :: intent_id > 0 ->
#else
  :: intent_id == destination.intent ->
#endif
     assert(!destination.has_entry);
     destination.has_entry = true
  :: else
  fi;
  destination.intent = 0;
  in_doubt = false
}

active proctype DestinationOwner() {
end:
  do
  :: d_step { destination.intent == 0 && intent_count < MAX_INTENT_ID -> intent_count++; destination.intent = intent_count }
  :: d_step {
#ifndef WITHOUT_DURABLE_INTENT
       DESTINATION_DURABLE &&
#endif
       destination.intent > 0 ->
       in_doubt = true;
       prepared_sent[destination.intent] = true
     }
  :: d_step { resolve_intent(0) }
  :: d_step { resolve_intent(1) }
  :: d_step { resolve_intent(2) }
  :: d_step {
#ifndef WITHOUT_DURABLE_RESOLUTION
       DESTINATION_DURABLE &&
#endif
       (outcome_sent[1] || outcome_sent[2]) && destination.intent == 0 ->
       resolution_acknowledged = true
     }
  :: d_step { stored_destination.has_entry = destination.has_entry; stored_destination.intent = destination.intent }
  :: d_step { /* A takeover. */
       destination.has_entry = stored_destination.has_entry;
       destination.intent = stored_destination.intent;
       in_doubt = destination.intent > 0
     }
  :: d_step { SOURCE_DURABLE && !in_doubt -> assert(source.has_entry != destination.has_entry) }
  od
}
