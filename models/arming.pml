/*
 * A salvo for two nodes is armed, and a later take for one of them waits behind it (src/registry/core/arming.cpp).
 * salvo.pml covers the entry's way from there.
 *
 * Any question or answer may be lost or come late. The wait may end at any time, and the lead may move. A node
 * may have let its media go by the next round. That it keeps it within a round is assumed.
 *
 * Checked: a node without the media is named in the reply, a salvo that requires all has no such node, the salvo
 * is logged once, and the later take follows it.
 * Each of these switches takes out a rule, and the check must then fail:
 *   ANY_ROUND   an answer to an earlier question counts
 *   ALL_GOES_ON a salvo that requires all is accepted when its wait ends
 *   OVERTAKE    an armed salvo does not hold its place in the queue
 */
#define ROUNDS 3

byte round;
byte answer[2]; /* the round of the one that is on its way from each node */
bool holds[2], unready[2];
bool all, waiting, queued = true, later_logged;
byte logged;

#ifdef ANY_ROUND
#define counts(n) true
#else
#define counts(n) (answer[n] == round)
#endif
#ifdef ALL_GOES_ON
#define refuses false
#else
#define refuses (all && (unready[0] || unready[1]))
#endif
#ifdef OVERTAKE
#define blocked (queued && !waiting)
#else
#define blocked queued
#endif

inline fetch(n) { holds[n] = true; answer[n] = round }
inline hear(n) { unready[n] = unready[n] && !counts(n); answer[n] = 0 }
inline expire(n) { if :: holds[n] = false :: skip fi }

active proctype plant() {
  if :: all = true :: skip fi;
  do
  :: atomic { queued && !waiting && round < ROUNDS ->
       round++; waiting = true; unready[0] = true; unready[1] = true; expire(0); expire(1) }
  :: atomic { waiting -> fetch(0) }
  :: atomic { waiting -> fetch(1) }
  :: atomic { answer[0] -> hear(0) }
  :: atomic { answer[1] -> hear(1) }
  :: atomic { waiting -> waiting = false } /* it is armed again, by this leader or the next */
  :: atomic { waiting ->
       waiting = false; queued = false; logged++;
       assert(logged == 1 && !later_logged);
       assert(refuses || ((holds[0] || (unready[0] && !all)) && (holds[1] || (unready[1] && !all)))) }
  :: atomic { !blocked && !later_logged -> later_logged = true }
  od
}
