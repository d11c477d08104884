/*
 * A salvo for two regions, as journal/regions.md designs it. It is not built yet. Each region's log is one variable
 * here: salvo.pml covers an entry's way from there to its nodes.
 *
 * The home region has leader 0 and then leader 1. One that is deposed need not know it, and goes on sending, but can
 * log nothing. Any message may be lost, repeated or late, so each stays deliverable for ever, and a partition is a
 * message that does not come. A region may crash and keep only its log. The two leaders would name different frames.
 *
 * Checked: a region cuts only for a logged decision that includes it; all that are in time cut on its frame; with
 * `all`, none cuts unless both were ready; an accepted salvo has its parts in their regions' logs; no frame is named
 * after a region has let its media go; and nothing cuts once its cancel is confirmed.
 * Each of these switches takes out a rule, and the check must then fail:
 *   TELL_FIRST    the home sends its decision before it is logged
 *   VOTE_FIRST    a region votes before its part is logged
 *   ALL_GOES_ON   a salvo that requires all goes ahead without a silent region
 *   FIRE_AT_BOUND a region that hears nothing cuts at the end of its hold
 *   OLD_VOTES     a vote counts for any frame
 *   FORGET_CANCEL a cancel that overtakes the decision leaves no record
 */
#define NONE 0
#define ABORT 9
#define LAST 3 /* the time runs to this, in frames */

bool all;
byte time;

byte leader;
byte decided;     /* in the home's log: a frame, or ABORT */
byte included;    /* likewise: one bit for each region */
byte heard[2];    /* by leader: one bit for each region's vote */
byte told[2];     /* by leader: the frame that it has sent */
byte told_to[2];
bool cancelling;  /* logged at home, after the decision */

bool pending[2];  /* the part is in a leader's memory */
bool logged[2];
byte hold[2];     /* the last frame for which its media and capacity are kept */
bool voted[2];
byte frame[2];    /* in the region's log */
bool cancelled[2], confirmed[2], cut[2];

#ifdef VOTE_FIRST
#define stored(r) (pending[r] || logged[r])
#else
#define stored(r) logged[r]
#endif
#ifdef ALL_GOES_ON
#define enough(l) (heard[l] != 0)
#else
#define enough(l) (heard[l] == 3 || (!all && heard[l] != 0))
#endif
#define holds(l, r) (!(heard[l] & (1 << r)) || l + 1 <= hold[r])
#ifdef OLD_VOTES
#define in_time(l) (time < l + 1)
#else
#define in_time(l) (time < l + 1 && holds(l, 0) && holds(l, 1))
#endif

inline decide(l) {
  decided = l + 1; included = heard[l];
  assert((!(included & 1) || logged[0]) && (!(included & 2) || logged[1]));
  assert((!(included & 1) || decided <= hold[0]) && (!(included & 2) || decided <= hold[1]))
}

inline fire(r, on) {
  cut[r] = true;
  assert(decided != NONE && decided != ABORT && (included & (1 << r)));
  assert(on == decided || (on > decided && time > decided));
  assert(!all || (voted[0] && voted[1]));
  assert(!confirmed[r])
}

#define region(r) \
  :: atomic { !pending[r] && !logged[r] && !voted[r] -> pending[r] = true; hold[r] = time + 1 } \
  :: atomic { pending[r] -> pending[r] = false } /* it crashes */ \
  :: atomic { pending[r] -> pending[r] = false; logged[r] = true } \
  :: atomic { stored(r) && !voted[r] && time <= hold[r] -> voted[r] = true } \
  :: atomic { voted[r] && !(heard[0] & (1 << r)) -> heard[0] = heard[0] | (1 << r) } \
  :: atomic { voted[r] && !(heard[1] & (1 << r)) -> heard[1] = heard[1] | (1 << r) } \
  :: atomic { logged[r] && !frame[r] && (told_to[0] & (1 << r)) -> frame[r] = told[0] } \
  :: atomic { logged[r] && !frame[r] && (told_to[1] & (1 << r)) -> frame[r] = told[1] } \
  :: atomic { frame[r] && !cut[r] && !cancelled[r] && time >= frame[r] -> fire(r, time) } /* later: it is rescheduled */ \
  :: atomic { cancelling && !cut[r] && !confirmed[r] -> confirmed[r] = true; cancelled[r] = keeps_cancel(r) } \
  :: atomic { gives_up(r) -> fire(r, time) }

#ifdef FORGET_CANCEL
#define keeps_cancel(r) (frame[r] != NONE)
#else
#define keeps_cancel(r) true
#endif
#ifdef FIRE_AT_BOUND
#define gives_up(r) (voted[r] && !frame[r] && !cut[r] && time == hold[r])
#else
#define gives_up(r) false
#endif
#ifdef TELL_FIRST
#define tells_early(l) (!told[l] && enough(l) && in_time(l))
#else
#define tells_early(l) false
#endif

#define home(l) \
  :: atomic { leader == l && !decided && enough(l) && in_time(l) -> decide(l) } \
  :: atomic { tells_early(l) -> told[l] = l + 1; told_to[l] = heard[l] } \
  :: atomic { leader >= l && decided && decided != ABORT && !told[l] -> told[l] = decided; told_to[l] = included }

active proctype plant() {
  if :: all = true :: skip fi;
  do
  region(0)
  region(1)
  home(0)
  home(1)
  :: atomic { !decided -> decided = ABORT } /* for a refusal, a cancel, or a region that asks about an unknown part */
  :: atomic { decided && !cancelling -> cancelling = true }
  :: atomic { leader == 0 -> leader = 1 }
  :: atomic { time < LAST -> time++ }
  od
}
