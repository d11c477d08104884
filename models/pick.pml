/*
 * An open salvo for two nodes gets its frame (src/registry/core/picker.cpp, src/node/agent/open_salvos.cpp).
 * salvo.pml covers its entry's way to the nodes, and take.pml what follows once the log has the frame.
 *
 * Leader 0 proposed the entry, and leaders 1 and 2 follow. One that is deposed need not know it, and goes on
 * sending, but can log nothing. Any message may be lost, repeated or late, so each stays deliverable for ever.
 * A node may restart at any time. Every leader would pick a different frame, and any may give up and log the
 * bound. A node that has no pick when the bound comes cuts on that.
 *
 * Checked: all picks that nodes ever hold are one frame; so is any that is logged, but for the bound; and no
 * node holds a pick of a salvo that was called off for a cancel. Once the bound has passed, every node has
 * cut, on it or on the one pick.
 * Each of these switches takes out a rule, and the check must then fail:
 *   NO_PROMISE     a node takes a pick from a leader before the one that it has answered
 *   ANY_TERM       a leader counts an answer that was given to an earlier one
 *   SKIP_SILENT    a later leader picks without a silent node, as the first may
 *   RESTART_SPEAKS a node that has restarted says that it holds no pick
 *   ANY_CALLS_OFF  a later leader calls the salvo off
 *   WAITS_FOR_PICK a node with no pick does not cut
 */
#define LEADERS 3
#define BOUND 9

byte leader;          /* whose entries can commit */
byte logged;          /* the frame in the record, or 0 */
byte held;            /* the first pick that any node took */
bool called_off;
byte picked[LEADERS]; /* and sent */
byte heard[LEADERS];  /* one bit for each node that is ready */

byte promised[2], holds[2];
bool mute[2];
byte says_none[2];    /* one bit for each term in which that node has said that it holds no pick */
byte says_holds[2];
byte cut_on[2];
bool passed;          /* the bound */

#ifdef WAITS_FOR_PICK
#define frame_of(n) holds[n]
#else
#define frame_of(n) (holds[n] != 0 -> holds[n] : BOUND)
#endif

#ifdef NO_PROMISE
#define obeys(n, l) true
#else
#define obeys(n, l) (l >= promised[n])
#endif
#ifdef ANY_TERM
#define counts(n, l) (says_none[n] != 0)
#else
#define counts(n, l) (says_none[n] & (1 << l))
#endif
#ifdef SKIP_SILENT
#define may_pick(l) (heard[l] != 0)
#else
#define may_pick(l) (l == 0 || heard[l] == 3)
#endif
#ifdef RESTART_SPEAKS
#define silenced false
#else
#define silenced true
#endif
#ifdef ANY_CALLS_OFF
#define may_call_off(l) true
#else
#define may_call_off(l) (l == 0)
#endif

#define is_bounded(n) (cut_on[n] == BOUND || (held != 0 && cut_on[n] == held))
#define undecided(l) (l <= leader && picked[l] == 0 && (l == 0 || logged == 0))

#define BETWEEN(l, n) \
  :: d_step { l <= leader && l > promised[n] -> promised[n] = l } \
  :: d_step { undecided(l) && counts(n, l) -> heard[l] = heard[l] | (1 << n) } \
  :: d_step { undecided(l) && says_holds[n] != 0 -> picked[l] = says_holds[n] } \
  :: d_step { picked[l] != 0 && picked[l] != BOUND && obeys(n, l) && holds[n] == 0 -> \
       holds[n] = picked[l]; promised[n] = l; \
       held = (held == 0 -> picked[l] : held); \
       assert(held == holds[n]) }

#define LEADER(l) \
  BETWEEN(l, 0) BETWEEN(l, 1) \
  :: d_step { undecided(l) && may_pick(l) && !passed -> picked[l] = l + 1 } \
  :: d_step { undecided(l) -> picked[l] = BOUND } \
  :: d_step { undecided(l) && may_call_off(l) -> picked[l] = BOUND; called_off = called_off || l == leader; \
       logged = (l == leader -> BOUND : logged) } \
  :: d_step { l == leader && picked[l] != 0 && logged == 0 -> logged = picked[l] }

#define NODE(n) \
  :: d_step { !mute[n] && holds[n] == 0 -> says_none[n] = says_none[n] | (1 << promised[n]) } \
  :: d_step { !mute[n] && holds[n] != 0 -> says_holds[n] = holds[n] } \
  :: d_step { holds[n] = 0; mute[n] = silenced }

active proctype plant() {
  do
  LEADER(0) LEADER(1) LEADER(2) NODE(0) NODE(1)
  :: d_step { leader < LEADERS - 1 -> leader++ }
  :: d_step { held != 0 && logged != 0 -> assert(logged == BOUND || held == logged) }
  :: d_step { !passed -> passed = true; cut_on[0] = frame_of(0); cut_on[1] = frame_of(1) }
  :: d_step { passed -> assert(is_bounded(0) && is_bounded(1)) }
  :: d_step { called_off -> assert(held == 0) }
  od
}
