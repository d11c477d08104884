/*
 * A change of voters together with the start-up rule (src/registry/log/seating.cpp).
 *
 * Replicas 0, 1 and 2 vote, 0 leads, and 3 has caught up. The voters are to become NEW. Each step is one
 * message with its effect. RESTARTS times any replica restarts, and one of those times its disk may go back
 * to any earlier length and term. A removed replica keeps running. An entry is its term and the stage of the
 * change that it leaves the log at.
 *
 * Checked: no two different entries are ever committed at one index, and no term has two leaders.
 * Each of these switches takes out part of the rule, and the check must then fail:
 *   NO_JOINT     the first entry of a change needs only the new majority
 *   EARLY_END    the second is appended before the first is committed
 *   TRUST_DISK   a restarted replica counts at once
 *   HASTY_VOUCH  a unanimous vote proves the voters before all of them hold the leader's first entry
 *                (needs -DTERMS=3 -DENTRIES=2, and half a minute)
 * FINISHES asserts that the change never ends, so its failure shows that the model gets that far.
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#define OLD 7 /* sets of replicas are bits */
#ifndef NEW
#define NEW 11 /* 3 takes the place of 2. With 3, 2 only leaves; with 15, 3 only joins */
#endif

#define BEFORE 0
#define JOINT 1
#define AFTER 2

#define FOLLOWER 0
#define CANDIDATE 1
#define FOUNDER 2 /* leads by a unanimous vote, and commits nothing yet */
#define LEADER 3

typedef Replica {
  byte term; byte length; byte entry[ENTRIES]; /* on disk */
  byte role;
  bool proven;
  bool may_vote;
  byte asked; /* those whose nonce is still the one that the canvass named */
  byte voted;
  byte proven_votes;
  byte holding; /* a founder's first entry */
  byte commit;
  byte acked[4]; /* while proven. It stands after a restart, which the leader may learn of late */
  byte witness[4];
  byte vouched
}
Replica r[4];

byte committed[ENTRIES];
byte restarts;
bool went_back;
hidden byte k, j, set;

#define one(a) (1 << (a))
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define last(a) (r[a].length == 0 -> 4 : r[a].entry[r[a].length - 1])
#define stage(a) (last(a) % 4)
#define most_of(s, voters) (2 * size((s) & voters) > size(voters))
#ifdef NO_JOINT
#define most(a, s) (stage(a) == BEFORE -> most_of(s, OLD) : most_of(s, NEW))
#else
#define most(a, s) ((stage(a) == AFTER || most_of(s, OLD)) && (stage(a) == BEFORE || most_of(s, NEW)))
#endif
#define seats(a) ((stage(a) == AFTER -> 0 : OLD) | (stage(a) == BEFORE -> 0 : NEW))
#define all(a, s) ((seats(a) & (s)) == seats(a))
#define as_advanced(a, b) (last(a) / 4 > last(b) / 4 || last(a) / 4 == last(b) / 4 && r[a].length >= r[b].length)
#define leads(a) (r[a].role >= FOUNDER)
#define has_room(a) (r[a].length < ENTRIES)

inline step_down(a) {
  r[a].role = FOLLOWER;
  r[a].asked = 0; r[a].voted = 0; r[a].proven_votes = 0; r[a].holding = 0; r[a].commit = 0; r[a].vouched = 0;
  for (k : 0 .. 3) { r[a].acked[k] = 0; r[a].witness[k] = 0 }
  skip
}

inline hear_term(a, heard) {
  if
  :: heard > r[a].term -> r[a].term = heard; step_down(a); r[a].may_vote = true
  :: else
  fi
}

inline append(a, to_stage) { r[a].entry[r[a].length] = 4 * r[a].term + to_stage; r[a].length++ }

inline restart(a) {
  restarts++;
  step_down(a);
  r[a].may_vote = false;
#ifndef TRUST_DISK
  r[a].proven = false;
#endif
  for (k : 0 .. 3) {
    r[k].witness[a] = 0;
    r[k].vouched = r[k].vouched & ~one(a);
    r[k].asked = r[k].asked & ~one(a)
  }
  skip
}

inline go_back(a, to_length, to_term) {
  went_back = true;
  restart(a);
  r[a].length = to_length;
  for (k : to_length .. ENTRIES - 1) { r[a].entry[k] = 0 }
  r[a].term = (to_term > last(a) / 4 -> to_term : last(a) / 4)
}

inline stand(a) {
  step_down(a);
  r[a].term++;
  r[a].role = CANDIDATE;
  r[a].may_vote = false;
  r[a].asked = seats(a) & ~one(a);
  r[a].voted = one(a);
  r[a].proven_votes = one(a)
}

inline vote(a, b) {
  hear_term(b, r[a].term);
  if
  :: r[a].asked & one(b) && r[b].term == r[a].term && r[b].may_vote && as_advanced(a, b) ->
    r[b].may_vote = false;
    r[a].voted = r[a].voted | one(b);
    r[a].proven_votes = r[a].proven_votes | r[b].proven << b
  :: else
  fi
}

inline begin_term(a, as) {
  for (k : 0 .. 3) { assert(!leads(k) || r[k].term != r[a].term) }
  append(a, stage(a));
  r[a].role = as;
  r[a].voted = 0;
  r[a].proven_votes = 0;
  r[a].holding = (as == FOUNDER -> one(a) : 0);
  r[a].asked = (as == FOUNDER -> r[a].asked : 0)
}

inline found(a) {
  r[a].role = LEADER;
  r[a].proven = true;
  r[a].vouched = r[a].asked;
  for (k : 0 .. 3) { r[a].witness[k] = (r[a].asked & one(k) -> r[a].length : 0) }
  r[a].asked = 0;
  r[a].holding = 0
}

/* b takes a's entries up to n and says so. Of a follower that commits by itself, this is the earliest ack. */
inline replicate(a, b, n) {
  hear_term(b, r[a].term);
  step_down(b);
  r[b].may_vote = false;
  for (k : 0 .. ENTRIES - 1) {
    if
    :: k < n && r[b].entry[k] != r[a].entry[k] -> r[b].entry[k] = r[a].entry[k]; r[b].length = k + 1
    :: k >= n && k >= r[b].length -> r[b].entry[k] = 0
    :: else
    fi
  }
  if
  :: r[a].role == FOUNDER && n == r[a].length -> r[a].holding = r[a].holding | r[a].asked & one(b)
  :: else
  fi;
  if
  :: r[a].witness[b] != 0 && n >= r[a].witness[b] && (r[a].vouched & one(b) || r[a].commit >= r[a].witness[b]) ->
    r[b].proven = true
  :: else
  fi;
  if
  :: r[b].proven && n > r[a].acked[b] && r[a].entry[n - 1] / 4 == r[a].term -> r[a].acked[b] = n
  :: else
  fi;
  for (j : 1 .. ENTRIES) {
    set = one(a);
    for (k : 0 .. 3) { set = set | (r[a].acked[k] >= j) << k }
    if
    :: r[a].role == LEADER && j > r[a].commit && j <= r[a].length && r[a].entry[j - 1] / 4 == r[a].term && most(a, set) ->
      r[a].commit = j;
      for (k : 0 .. j - 1) {
        assert(committed[k] == 0 || committed[k] == r[a].entry[k]);
        committed[k] = r[a].entry[k]
      }
#ifdef FINISHES
      assert(r[a].entry[j - 1] % 4 != AFTER)
#endif
    :: else
    fi
  }
  skip
}

#ifdef HASTY_VOUCH
#define founded(a) true
#else
#define founded(a) all(a, r[a].holding)
#endif

/* A leader goes on only when its first entry, and the last that changed the stage, are committed. */
#define commits_stage(a) \
  (r[a].commit == 0 -> r[a].term == 1 && stage(a) == BEFORE : r[a].entry[r[a].commit - 1] % 4 == stage(a))
#ifdef EARLY_END
#define may_go_on(a) (stage(a) == JOINT || commits_stage(a))
#else
#define may_go_on(a) commits_stage(a)
#endif

#define REPLICATE(a, b, n) \
  :: d_step { leads(a) && r[b].term <= r[a].term && n > 0 && n <= r[a].length -> replicate(a, b, n) }

#define BETWEEN(a, b) \
  :: d_step { r[a].role == CANDIDATE && seats(a) & one(b) -> vote(a, b) } \
  :: d_step { r[a].role == LEADER && has_room(a) && !r[b].proven && r[a].witness[b] == 0 -> \
              append(a, stage(a)); r[a].witness[b] = r[a].length } \
  REPLICATE(a, b, 1) REPLICATE(a, b, 2) REPLICATE(a, b, ENTRIES - 1) REPLICATE(a, b, ENTRIES)

#define GO_BACK(a, n, t) \
  :: d_step { restarts < RESTARTS && !went_back && n <= r[a].length && t <= r[a].term -> go_back(a, n, t) }

#define REPLICA(a, b, c, d) \
  :: d_step { restarts < RESTARTS -> restart(a) } \
  GO_BACK(a, 0, 1) GO_BACK(a, 1, 1) GO_BACK(a, 2, 1) GO_BACK(a, 0, 2) GO_BACK(a, 1, 2) \
  :: d_step { !leads(a) && r[a].term < TERMS && seats(a) & one(a) -> stand(a) } \
  :: d_step { r[a].role == CANDIDATE && has_room(a) && r[a].proven && most(a, r[a].proven_votes) -> \
              begin_term(a, LEADER) } \
  :: d_step { r[a].role == CANDIDATE && has_room(a) && all(a, r[a].voted) -> begin_term(a, FOUNDER) } \
  :: d_step { r[a].role == FOUNDER && founded(a) -> found(a) } \
  :: d_step { r[a].role == LEADER && has_room(a) -> append(a, stage(a)) } \
  :: d_step { r[a].role == LEADER && has_room(a) && may_go_on(a) && \
              (stage(a) == BEFORE || stage(a) == JOINT && NEW & one(a)) -> \
              append(a, stage(a) + 1) } \
  BETWEEN(a, b) BETWEEN(a, c) BETWEEN(a, d)

active proctype replicas() {
  d_step {
    for (k : 0 .. 3) { r[k].term = 1; r[k].proven = true }
    r[0].role = LEADER
  }
  do
  REPLICA(0, 1, 2, 3) REPLICA(1, 0, 2, 3) REPLICA(2, 0, 1, 3) REPLICA(3, 0, 1, 2)
  od
}
