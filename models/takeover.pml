/*
 * A later open salvo takes a destination over from an earlier one (src/registry/core/picker.cpp,
 * src/registry/state/take_changes.cpp, src/node/agent/crosspoint.cpp). pick.pml covers changes of leader.
 *
 * The node holds both entries. The leader picks each salvo's frame, in either order, and logs each pick. The
 * node may get either pick at any time, or never. The earlier salvo is answered once its pick is logged.
 *
 * Checked: if its answer says `replaced`, it never plays. If not, the later one's frame is no sooner. It never
 * plays before its own frame.
 * Each of these switches takes out a rule, and the check must then fail:
 *   ANY_ORDER       the later salvo may be picked for a sooner frame after the earlier has its own
 *   PICK_ALONE      the earlier one's pick does not repeat that of the one that passed it
 *   COVERED_ON_BOUND  a take that has no pick cuts on its bound, though a later one sets all its levels
 */
#define BOUND 4

byte first, later;   /* the frames that were picked, or 0 */
byte repeated;       /* the later pick, as the earlier one's message has it */
bool replaced;       /* in the earlier one's answer */
byte holds_first, holds_later;
byte now;

#ifdef ANY_ORDER
#define keeps_order(f) true
#else
#define keeps_order(f) (f >= first)
#endif
#ifdef PICK_ALONE
#define to_repeat 0
#else
#define to_repeat later
#endif
#ifdef COVERED_ON_BOUND
#define first_frame (holds_first != 0 -> holds_first : BOUND)
#else
#define first_frame holds_first
#endif

#define PICKS(f) \
  :: d_step { first == 0 && f > now -> first = f; repeated = to_repeat; replaced = (later != 0 && later < f) } \
  :: d_step { later == 0 && f > now && keeps_order(f) -> later = f; assert(first == 0 || later >= first) }

active proctype plant() {
  do
  PICKS(1) PICKS(2) PICKS(3) PICKS(BOUND)
  :: d_step { first != 0 -> holds_first = first; holds_later = (repeated != 0 -> repeated : holds_later) }
  :: d_step { later != 0 -> holds_later = later }
  :: d_step { now < BOUND -> now++;
       if
       :: first_frame == now && (holds_later == 0 || holds_later > now) -> assert(!replaced && now >= first)
       :: else
       fi }
  od
}
