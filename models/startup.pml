/*
 * The log's start-up rule (src/registry/log), for three replicas.
 *
 * Each step is one message with its effect, so elections, replication and restarts interleave freely.
 * seats.pml adds changes of voters, for which the code proves a unanimous vote's voters later than here.
 * The tests search 2 terms; -DTERMS=3 takes about a minute.
 * Any replica may restart at any time. One of them, once, comes back with an earlier copy of its disk,
 * which may be the empty one. An entry is its term: with one leader a term, index and term identify it.
 *
 * Checked: no two different entries are ever committed at one index, and no term has two leaders.
 * Each of these switches takes out part of the rule, and the check must then fail:
 *   TRUST_DISK     a restarted replica counts at once
 *   ANY_MAJORITY   unproven replicas elect by majority, not only all together
 *   OLD_WITNESS    an entry committed before the restart proves a replica
 *   ONE_DISK       a follower counts an entry that the leader has sent but not synced
 *   ANY_NONCE      a replica may answer a canvass from before its start (needs 3 terms)
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#define SHAKY 0 /* the replica whose disk goes back; the three are otherwise alike */

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Disk { byte term; byte length; byte entry[ENTRIES] }
Disk disk[3];
Disk copy;
bool went_back;

typedef Memory {
  byte role;
  bool proven;
  bool may_vote;
  bool asked[3]; /* the canvass names the nonce that this replica still has */
  bool voted[3];
  bool proven_vote;
  bool unsynced; /* the last entry, which a restart then loses */
  byte commit;
  byte witness[3];
  bool vouched[3]
}
Memory memory[3];

byte committed[ENTRIES];
hidden byte k;

#define last_term(a) (disk[a].length == 0 -> 0 : disk[a].entry[disk[a].length - 1])
#define as_advanced(a, b) \
  (last_term(a) > last_term(b) || last_term(a) == last_term(b) && disk[a].length >= disk[b].length)
#define all_voted(a) (memory[a].voted[(a + 1) % 3] && memory[a].voted[(a + 2) % 3])
#ifdef ANY_MAJORITY
#define elected(a) (memory[a].voted[(a + 1) % 3] || memory[a].voted[(a + 2) % 3])
#else
#define elected(a) (memory[a].proven && memory[a].proven_vote || all_voted(a))
#endif

inline assign(to, from) {
  to.term = from.term;
  to.length = from.length;
  for (k : 0 .. ENTRIES - 1) { to.entry[k] = from.entry[k] }
  skip
}

inline step_down(a) {
  memory[a].role = FOLLOWER;
  memory[a].unsynced = false;
  memory[a].proven_vote = false;
  memory[a].commit = 0;
  for (k : 0 .. 2) {
    memory[a].asked[k] = false;
    memory[a].voted[k] = false;
    memory[a].witness[k] = 0;
    memory[a].vouched[k] = false
  }
}

inline hear_term(a, heard) {
  if
  :: heard > disk[a].term -> disk[a].term = heard; step_down(a); memory[a].may_vote = true
  :: else
  fi
}

inline append(a) { disk[a].entry[disk[a].length] = disk[a].term; disk[a].length++ }

/* What the others had meant for the old nonce no longer reaches it. A vote that it gave still stands. */
inline restart(a) {
  if
  :: memory[a].unsynced -> disk[a].length--; disk[a].entry[disk[a].length] = 0
  :: else
  fi;
  step_down(a);
  memory[a].may_vote = false;
#ifndef TRUST_DISK
  memory[a].proven = false;
#endif
  for (k : 0 .. 2) {
    memory[k].witness[a] = 0;
    memory[k].vouched[a] = false;
#ifndef ANY_NONCE
    memory[k].asked[a] = false
#endif
  }
  skip
}

inline stand(a) {
  step_down(a);
  disk[a].term++;
  memory[a].role = CANDIDATE;
  memory[a].may_vote = false;
  memory[a].asked[(a + 1) % 3] = true;
  memory[a].asked[(a + 2) % 3] = true
}

inline canvass(a, b) {
  hear_term(b, disk[a].term);
  if
  :: memory[a].asked[b] && disk[b].term == disk[a].term && memory[b].may_vote && as_advanced(a, b) ->
    memory[b].may_vote = false;
    memory[a].voted[b] = true;
    memory[a].proven_vote = memory[a].proven_vote || memory[b].proven
  :: else
  fi
}

inline lead(a) {
  append(a);
  for (k : 0 .. 2) {
    memory[a].vouched[k] = memory[a].asked[k] && all_voted(a);
    memory[a].witness[k] = (memory[a].vouched[k] -> disk[a].length : 0)
  }
  for (k : 0 .. 2) { memory[a].asked[k] = false; memory[a].voted[k] = false }
  memory[a].proven_vote = false;
  memory[a].role = LEADER;
  memory[a].proven = true
}

inline add_witness(a, b) {
#ifdef OLD_WITNESS
  memory[a].witness[b] = 1
#else
  append(a);
  memory[a].witness[b] = disk[a].length
#endif
}

/* b takes a's entries up to n. A proven follower knows that an entry of this term on both disks is committed. */
#ifdef ONE_DISK
#define synced(a) disk[a].length
#else
#define synced(a) (disk[a].length - memory[a].unsynced)
#endif
inline replicate(a, b, n) {
  hear_term(b, disk[a].term);
  step_down(b);
  memory[b].may_vote = false;
  for (k : 0 .. ENTRIES - 1) {
    if
    :: k < n && disk[b].entry[k] != disk[a].entry[k] -> disk[b].entry[k] = disk[a].entry[k]; disk[b].length = k + 1
    :: k >= n && k >= disk[b].length -> disk[b].entry[k] = 0
    :: else
    fi
  }
  if
  :: memory[a].witness[b] != 0 && n >= memory[a].witness[b] &&
     (memory[a].vouched[b] || memory[a].commit >= memory[a].witness[b]) -> memory[b].proven = true
  :: else
  fi;
  if
  :: memory[b].proven && n <= synced(a) && disk[b].entry[n - 1] == disk[a].term ->
    for (k : 0 .. n - 1) {
      assert(committed[k] == 0 || committed[k] == disk[b].entry[k]);
      committed[k] = disk[b].entry[k]
    }
    memory[a].commit = (n > memory[a].commit -> n : memory[a].commit)
  :: else
  fi
}

#define leads(a) (memory[a].role == LEADER)
#define has_room(a) (disk[a].length < ENTRIES && !memory[a].unsynced)

#define REPLICATE(a, b, n) \
  :: d_step { leads(a) && disk[b].term <= disk[a].term && n <= disk[a].length -> \
              assert(!leads(b) || disk[b].term < disk[a].term); replicate(a, b, n) }

#define BETWEEN(a, b) \
  :: d_step { memory[a].role == CANDIDATE -> canvass(a, b) } \
  :: d_step { leads(a) && has_room(a) && !memory[b].proven && memory[a].witness[b] == 0 -> add_witness(a, b) } \
  REPLICATE(a, b, 1) REPLICATE(a, b, 2) REPLICATE(a, b, ENTRIES - 1) REPLICATE(a, b, ENTRIES)

#define REPLICA(a) \
  :: d_step { restart(a) } \
  :: d_step { !leads(a) && disk[a].term < TERMS -> stand(a) } \
  :: d_step { memory[a].role == CANDIDATE && elected(a) && has_room(a) -> lead(a) } \
  :: d_step { leads(a) && has_room(a) -> append(a); memory[a].unsynced = true } \
  :: d_step { memory[a].unsynced -> memory[a].unsynced = false }

active proctype replicas() {
  do
  REPLICA(0) REPLICA(1) REPLICA(2)
  BETWEEN(0, 1) BETWEEN(0, 2) BETWEEN(1, 0) BETWEEN(1, 2) BETWEEN(2, 0) BETWEEN(2, 1)
  :: d_step { !went_back && !memory[SHAKY].unsynced -> assign(copy, disk[SHAKY]) }
  :: d_step {
    !went_back ->
    went_back = true;
    restart(SHAKY);
    assign(disk[SHAKY], copy);
    copy.term = 0;
    copy.length = 0;
    for (k : 0 .. ENTRIES - 1) { copy.entry[k] = 0 }
    skip
  }
  od
}
