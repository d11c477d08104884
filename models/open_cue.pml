/*
 * An open salvo and a cue for one destination (src/registry/core/take_proposer.cpp, picker.cpp).
 *
 * Either may be logged first. The log plays them in the order of their instants, and on one instant in that of
 * their entries. The node holds both entries, but may never get the pick, and then goes by the bound. An entry
 * that follows the logged pick brings that with it. The leader may change between a pick and its entry.
 *
 * Checked: the node's order is the log's.
 * Each of these switches takes out a rule, and the check must then fail:
 *   PASSES_EARLIER  a salvo may be picked for a frame before a cue that was logged before it
 *   PASSES_LATER    or before one that was logged while it had no pick
 *   TIES            or for that later cue's own instant
 *   CUE_UNASKED     a new leader logs a cue before it has closed a salvo that the last one may have picked
 */
#define BOUND 4

bool is_open, cue_is_later, knows_pick, is_new_leader, is_closed;
byte cue, picked;
byte floor = 1; /* the soonest instant that may be picked */

#define is_cue_first(f) (cue < f || (cue == f && !cue_is_later))

#ifdef PASSES_EARLIER
#define behind_earlier 1
#else
#define behind_earlier (cue != 0 && cue <= BOUND -> cue : 1)
#endif
#if defined(PASSES_LATER)
#define behind_later 1
#elif defined(TIES)
#define behind_later cue
#else
#define behind_later (cue + 1)
#endif
#ifdef CUE_UNASKED
#define may_log(c) true
#else
#define may_log(c) (!is_new_leader || is_closed || c >= BOUND)
#endif

/* A leader's own pick is proposed before the node is told, so it is ahead of any later entry of that leader. */
#define AT(f) \
  :: d_step { is_open && picked == 0 && floor <= f && f <= BOUND -> picked = f } \
  :: d_step { cue == 0 && may_log(f) -> cue = f; cue_is_later = is_open; \
       is_closed = is_closed || (picked != 0 && !is_new_leader); knows_pick = is_closed; \
       floor = (is_open && cue < BOUND -> behind_later : floor) }

active proctype plant() {
  do
  AT(1) AT(2) AT(3) AT(BOUND) AT(5)
  :: d_step { !is_open -> is_open = true; floor = behind_earlier }
  :: d_step { is_open -> is_new_leader = true }
  :: d_step { picked != 0 -> is_closed = true }
  :: d_step { is_closed && cue != 0 && !knows_pick -> assert(is_cue_first(picked) == is_cue_first(BOUND)) }
  od
}
