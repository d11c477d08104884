/*
 * A salvo with one warm and one cold route, hinted by a leader that may be held up between any two of its
 * sendings (src/registry/planning/publisher.cpp). salvo.pml covers lost messages and pushes that come too late.
 *
 * Time is in ticks, and each message takes LEAST to MOST of them. The leader sends its hints, then its word to
 * the followers that they have left, then the entry. The cold route needs its hint FETCH ticks before the frame.
 *
 * Checked: both routes cut on the frame or neither does, and both do if the leader is not held up.
 * Each of these switches takes out a rule, and the check must then fail:
 *   TRUST_HINTS  a replica vouches for the frame however late the hints were
 *   WORD_FIRST   the word may leave before the hints
 *   SLOW_WORD    a follower takes the word to have come by the slowest way
 */
#define LEAST 1
#define MOST 2
#define FETCH 5
#define FRAME (2 * MOST + FETCH)
#define HINTS_BY (FRAME - FETCH - MOST)

#ifdef SLOW_WORD
#define WAY MOST
#else
#define WAY LEAST
#endif
#ifdef TRUST_HINTS
#define in_time(left) true
#else
#define in_time(left) ((left) <= HINTS_BY)
#endif
#define vouches(knows, left) (knows + MOST <= FRAME && in_time(left))

byte hints, word, entry; /* when each left the leader */
byte hinted, heard, stored, acked;
bool warm, cold;

inline arrive(at, sent) { select(at : sent + LEAST .. sent + MOST) }

active proctype salvo() {
  select(hints : 0 .. FRAME);
#ifdef WORD_FIRST
  select(word : 0 .. hints);
  select(entry : hints .. FRAME);
#else
  select(word : hints .. FRAME);
  select(entry : word .. FRAME);
#endif
  arrive(hinted, hints);
  arrive(heard, word);
  arrive(stored, entry);
  arrive(acked, stored);

  /* A timely push wins, whether the follower's or the leader's. */
  warm = vouches(stored, heard - WAY) || vouches(acked, acked - 2 * LEAST);
  cold = warm && hinted + FETCH <= FRAME;
  assert(warm == cold);
  assert(entry > 0 || warm)
}
