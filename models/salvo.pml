/*
 * One salvo for two nodes, through three replicas of which any one is faulty (src/registry/core, src/node/agent).
 *
 * Time is in ticks. A sound replica acts at once, and each message takes 0 to HOP ticks. The faulty replica
 * may take any step, or half of a broadcast, at any later time or never: killed, paused or cut off.
 * A take that its nodes miss is named again, the last time by a sound leader.
 *
 * Checked: the nodes cut on the same frame or not at all, only on a committed entry, and a committed salvo
 * is cut in the end. Each of these switches takes out a rule, and the check must then fail:
 *   LEADER_PUSHES  only the leader pushes entries to the nodes
 *   ALWAYS_TIMELY  a replica that learns too late pushes the frame all the same
 *   FIRST_WINS     a node keeps the first push, and not the timely one
 *   SHORT_LEAD     the frame allows for the quickest replica only
 */
#define HOP 2
#ifdef SHORT_LEAD
#define LEAD (HOP + 1)
#else
#define LEAD (2 * HOP) /* leader to follower, follower to node */
#endif
#define NAMINGS 2

#define UNKNOWN 0
#define LATE 1
#define TIMELY 2

/* A message is unsent, then has some ticks left in which to arrive, then is done. */
#define UNSENT 254
#define DONE 255
#define in_flight(m) (m < UNSENT)

byte faulty, leader, naming, now;
byte knows[3];   /* each replica's verdict, once it knows that the entry is committed */
byte append[3];  /* from the leader */
byte ack[3];     /* to the leader */
byte push[6];    /* from replica r to node n, at 2r + n */
byte holds[2];
byte cut_on[2];  /* the naming whose frame the node cut on, or 0 */
bool committed;
hidden byte k;

#ifdef LEADER_PUSHES
#define pushes(r) (r == leader)
#else
#define pushes(r) true
#endif
#ifdef ALWAYS_TIMELY
#define verdict TIMELY
#else
#define verdict (now + HOP <= LEAD -> TIMELY : LATE)
#endif
#ifdef FIRST_WINS
#define merged(old, new) (old == UNKNOWN -> new : old)
#else
#define merged(old, new) (new > old -> new : old)
#endif

#define may_append(r) (r != leader && append[r] == UNSENT)
#define may_ack(r) (r != leader && knows[r] != UNKNOWN && ack[r] == UNSENT)
#define may_push(r, n) (pushes(r) && knows[r] != UNKNOWN && push[2 * r + n] == UNSENT)
#define owes(r) (leader != faulty && may_append(r) || r != faulty && (may_ack(r) || may_push(r, 0) || may_push(r, 1)))
#define due(r) (r != faulty && append[r] == 0 || leader != faulty && ack[r] == 0 || push[2 * r] == 0 || push[2 * r + 1] == 0)
#define quiet (!owes(0) && !owes(1) && !owes(2) && !due(0) && !due(1) && !due(2))

inline age(m) {
  if
  :: in_flight(m) && m > 0 -> m--
  :: else
  fi
}

#define PUSH(r, n) \
  :: d_step { may_push(r, n) -> push[2 * r + n] = HOP } \
  :: d_step { in_flight(push[2 * r + n]) -> push[2 * r + n] = DONE; holds[n] = merged(holds[n], knows[r]) }

#define REPLICA(r) \
  :: d_step { may_append(r) -> append[r] = HOP } \
  :: d_step { in_flight(append[r]) -> append[r] = DONE; knows[r] = verdict; committed = true } \
  :: d_step { may_ack(r) -> ack[r] = HOP } \
  :: d_step { in_flight(ack[r]) -> ack[r] = DONE; knows[leader] = (knows[leader] == UNKNOWN -> verdict : knows[leader]) } \
  PUSH(r, 0) PUSH(r, 1)

inline name_frame() {
  d_step {
    now = 0;
    for (k : 0 .. 2) { knows[k] = UNKNOWN; append[k] = UNSENT; ack[k] = UNSENT }
    for (k : 0 .. 5) { push[k] = UNSENT }
    holds[0] = UNKNOWN;
    holds[1] = UNKNOWN;
    naming++
  }
}

inline frame_is_due() {
  d_step {
    for (k : 0 .. 1) { cut_on[k] = (holds[k] == TIMELY -> naming : 0) }
    assert(cut_on[0] == cut_on[1]);
    assert(committed || cut_on[0] == 0)
  }
}

active proctype salvo() {
  select(faulty : 0 .. 1); /* the leader, or a follower */
  do
  :: cut_on[0] != 0 || naming == NAMINGS -> break
  :: else ->
    leader = (naming == NAMINGS - 1 && faulty == 0 -> 1 : 0);
    name_frame();
    do
    REPLICA(0) REPLICA(1) REPLICA(2)
    :: d_step {
      quiet && now < LEAD ->
      for (k : 0 .. 2) { age(append[k]); age(ack[k]) }
      for (k : 0 .. 5) { age(push[k]) }
      now++
    }
    :: quiet && now == LEAD -> break
    od;
    skip;
    frame_is_due()
  od;
  assert(cut_on[0] != 0)
}
