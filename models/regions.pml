/*
 * A salvo across regions (registry/core/voter.h, web/regions/span_*.h): a home and two other regions. Each region's
 * log is a few variables here: salvo.pml covers an entry's way from there to its nodes, and cancel.pml a withdrawal.
 *
 * The home has leader 0 and then leader 1. One that is deposed need not know it, and goes on sending, but can log
 * nothing. Any message may be lost, repeated or late, so each stays deliverable for ever, and a partition is a message
 * that does not come. A region may crash and keep only its log. Its own operators take its destination at any time.
 *
 * Checked: a region cuts only for a logged decision that includes it, on its frame if it had logged its part by then;
 * with `all`, none cuts unless both were ready; an acknowledged salvo has every part in its region's log; a part
 * undoes no later take; nothing cuts once its cancel is confirmed; and a cancel that reaches both regions in good time
 * stops both or neither.
 * Each of these switches takes out a rule, and the check must then fail:
 *   TELL_FIRST     the home sends its decision before it is logged
 *   ACK_FIRST      the client is answered once the home has logged the decision
 *   VOTE_UNREADY   a region votes for a salvo that requires all without its nodes' word
 *   ALL_GOES_ON    a salvo that requires all goes ahead without a silent region
 *   FIRE_AT_BOUND  a region that hears nothing cuts at the end of its hold
 *   NO_YIELD       a part is logged whole, though a later take has its destination
 *   FORGET_CANCEL  a cancel that overtakes a part leaves no record
 *   NEAR_BY_ARRIVAL each region judges whether a cancel is in time by when it came there
 */
#define NONE 0
#define REFUSED 9
#define LAST 4 /* the time runs to this, in frames */
#define LEAD 1 /* the way to the farthest region */

bool all;
byte time;

byte leader;
byte decided;     /* in the home's log: a frame, or REFUSED */
byte included;    /* likewise: one bit for each region */
byte heard[2];    /* by leader: one bit for each region's vote */
byte told[2];     /* by leader: the frame that it has sent */
byte told_to[2];
byte cancel_sent; /* its time, plus 1 */

bool held[2];     /* in a leader's memory */
bool ready[2];    /* its nodes have said so */
bool voted[2];    /* in the region's log, as are the next four */
byte part[2];     /* the frame that its routes have, or REFUSED */
bool replaced[2], stopped[2], closing[2];
bool overtaken[2]; /* a later take has cut */
bool prompt[2];    /* the cancel came within LEAD, and found the part */
bool cut[2];

#define bit(r) (1 << r)
#define frame_of(l) (l + 3)
#define has_frame(x) (x != NONE && x != REFUSED)

#ifdef ALL_GOES_ON
#define enough(l) (heard[l] != 0)
#else
#define enough(l) (heard[l] == 3 || (!all && heard[l] != 0))
#endif
#ifdef VOTE_UNREADY
#define may_vote(r) held[r]
#else
#define may_vote(r) (held[r] && (ready[r] || !all))
#endif
#ifdef TELL_FIRST
#define tells_early(l) (!told[l] && enough(l))
#else
#define tells_early(l) false
#endif
#define has_logged(r) (!(included & bit(r)) || part[r] != NONE)
#ifdef ACK_FIRST
#define may_answer true
#else
#define may_answer (has_logged(0) && has_logged(1))
#endif
#ifdef FIRE_AT_BOUND
#define gives_up(r) (held[r] && voted[r] && part[r] == NONE && !cut[r] && time == LAST)
#else
#define gives_up(r) false
#endif
#ifdef NO_YIELD
#define yields(r) false
#else
#define yields(r) overtaken[r]
#endif
#ifdef FORGET_CANCEL
#define tombstone NONE
#else
#define tombstone REFUSED
#endif
#ifdef NEAR_BY_ARRIVAL
#define is_near (time + LEAD >= decided)
#else
#define is_near (cancel_sent - 1 + LEAD >= decided)
#endif

inline fire(r) {
  cut[r] = true;
  assert(has_frame(decided) && (included & bit(r)));
  assert(part[r] >= decided);
  assert(!all || (ready[0] && ready[1]));
  assert(!overtaken[r]);
  assert(!stopped[r])
}

/* A part that comes after its frame is given the next. */
inline log_part(r, frame) {
  part[r] = (time < frame -> frame : time + 1);
  replaced[r] = yields(r);
  held[r] = false
}

/* The id is decided first, so a part that is still on its way meets that record. */
inline stop(r) {
  prompt[r] = (time <= cancel_sent - 1 + LEAD && part[r] != NONE);
  if
  :: is_near || time >= decided -> closing[r] = true
  :: else -> stopped[r] = true; if :: part[r] == NONE -> part[r] = tombstone :: else -> part[r] = REFUSED fi
  fi;
  assert(!(prompt[0] && prompt[1]) || stopped[0] == stopped[1])
}

#define region(r) \
  :: atomic { !held[r] && part[r] == NONE -> held[r] = true } \
  :: atomic { held[r] -> held[r] = false } /* it crashes, or its hold ends */ \
  :: atomic { held[r] && !ready[r] -> ready[r] = true } \
  :: atomic { may_vote(r) && !voted[r] -> voted[r] = true } \
  :: atomic { voted[r] && !(heard[leader] & bit(r)) -> heard[leader] = heard[leader] | bit(r) } \
  :: atomic { r == 0 && voted[r] && part[r] == NONE && !overtaken[r] -> overtaken[r] = true } \
  :: atomic { part[r] == NONE && (told_to[0] & bit(r)) -> log_part(r, told[0]) } \
  :: atomic { part[r] == NONE && (told_to[1] & bit(r)) -> log_part(r, told[1]) } \
  :: atomic { has_frame(part[r]) && !replaced[r] && !cut[r] && time >= part[r] -> fire(r) } \
  :: atomic { cancel_sent && has_frame(decided) && !cut[r] && !stopped[r] && !closing[r] -> stop(r) } \
  :: atomic { gives_up(r) -> fire(r) }

#define home(l) \
  :: atomic { leader == l && !decided && enough(l) && time + LEAD < frame_of(l) -> \
              decided = frame_of(l); included = heard[l] } \
  :: atomic { tells_early(l) -> told[l] = frame_of(l); told_to[l] = heard[l] } \
  :: atomic { leader >= l && has_frame(decided) && !told[l] -> told[l] = decided; told_to[l] = included }

active proctype plant() {
  if :: all = true :: skip fi;
  do
  region(0)
  region(1)
  home(0)
  home(1)
  :: atomic { !decided -> decided = REFUSED } /* for a vote against, a silence, or a cancel */
  :: atomic { has_frame(decided) && may_answer -> assert(has_logged(0) && has_logged(1)) } /* it is acknowledged */
  :: atomic { !cancel_sent -> cancel_sent = time + 1 }
  :: atomic { leader == 0 -> leader = 1 }
  :: atomic { time < LAST -> time++ }
  od
}
