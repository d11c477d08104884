/*
 * The life of one take (src/control/take_state.h): in the log, and at a node that may be cut off, miss frames and
 * restart. A cancel or a lock may come at any time, a later take may cut, and reports and pushes may be any age.
 *
 * Checked: every step is in the tables. The record says that the take played only if it did, and that it did not
 * only if it never does. Once a cancel or a lock is in the log, the take is given no new frame, unless the log says that it had cut.
 * The steps to `skipped` and `kept` are made in lock.pml.
 * Each of these switches takes out a rule, and the check must then fail:
 *   RENAME_BEHIND_STOP  a cancel or lock that is proposed but not yet applied does not hold a new frame back
 *   NEAR_DOES_NOTHING   one that is too near the frame leaves the take as it was
 *   RESTART_SAYS_CUT    a node that starts after the frame says that the take cut
 *   TRUST_SILENCE       a closing take whose node is silent goes on record as cancelled
 */
mtype = { accepted, cancelled, failed, relayed, closing, withdrawn, reverted, lost, cut, resumed, replaced, unknown,
          missed, overtaken, skipped, kept, none, STOP, RENAME };

#define log_accepted(s) (s == cancelled || s == failed || s == kept || s == closing || s == withdrawn || s == cut || s == resumed || s == replaced || s == unknown)
#define log_relayed(s) (s == cancelled || s == failed)
#define log_closing(s) (s == accepted || s == cancelled || s == failed || s == kept || s == withdrawn || s == cut || s == resumed || s == replaced || s == unknown)
#define log_withdrawn(s) (s == cancelled || s == reverted || s == lost)
#define node_accepted(s) (s == skipped || s == cancelled || s == lost || s == cut || s == resumed || s == replaced || s == unknown || s == missed)
#define node_cut(s) (s == reverted)
#define node_resumed(s) (s == reverted || s == unknown)
#define node_replaced(s) (s == skipped || s == accepted || s == cancelled)
#define node_skipped(s) (s == accepted || s == cancelled || s == lost)
#define node_unknown(s) (s == lost)
#define node_missed(s) (s == skipped || s == accepted || s == cancelled || s == lost || s == replaced || s == unknown || s == overtaken)
#define node_overtaken(s) (s == skipped || s == accepted || s == cancelled || s == lost || s == replaced || s == unknown || s == missed)

#define NAMINGS 3
#define pending (record == accepted || record == closing)
#define over(s) (s == cut || s == resumed || s == replaced || s == unknown)
#define has_missed(s) (s == missed || s == overtaken)
#define word (said_of == named -> said : accepted)

chan proposed = [2] of { mtype };
mtype record = accepted, node = none, said = none;
byte named = 1, past, held, said_of; /* namings: the log's latest, the latest that is past, and the node's */
bool stop_proposed, stopped, stood, amending;
bool running = true, inherited, later_cut, aired;

inline log_becomes(s) {
  assert(record == accepted && log_accepted(s) || record == relayed && log_relayed(s) ||
         record == closing && log_closing(s) || record == withdrawn && log_withdrawn(s));
  record = s
}

inline node_becomes(s) {
  assert(node == accepted && node_accepted(s) || node == cut && node_cut(s) || node == resumed && node_resumed(s) ||
         node == replaced && node_replaced(s) || node == unknown && node_unknown(s) ||
         node == missed && node_missed(s) || node == overtaken && node_overtaken(s));
  node = s
}

inline hear_of_withdrawal() {
  if
  :: node == cut || node == resumed -> node_becomes(reverted)
  :: else ->
    if
    :: inherited -> node_becomes(lost)
    :: else -> node_becomes(cancelled)
    fi
  fi
}

inline start_on_it() {
  if
#ifdef RESTART_SAYS_CUT
  :: later_cut -> node_becomes(cut)
#else
  :: later_cut -> node_becomes(unknown)
#endif
  :: else -> node_becomes(resumed); aired = true
  fi
}

#ifdef RENAME_BEHIND_STOP
#define may_rename (record == accepted)
#else
#define may_rename (record == accepted && !stop_proposed)
#endif
#ifdef TRUST_SILENCE
#define given_up cancelled
#else
#define given_up withdrawn
#endif

mtype entry;

active proctype take() {
  do
  /* The frame named last comes, and a node that holds it cuts or misses. */
  :: atomic { past < named -> past = named;
       if
       :: running && node == accepted && held == past && !later_cut -> node_becomes(cut); aired = true
       :: skip
       fi }
  :: d_step { running && node == accepted && held <= past && !later_cut -> node_becomes(missed) }
  :: d_step { node == missed -> node_becomes(overtaken) }
  :: d_step { node == overtaken -> node_becomes(missed) }
  :: d_step { past > 0 && !later_cut -> later_cut = true }
  :: d_step { later_cut && held <= past && !inherited && (node == accepted || has_missed(node)) -> node_becomes(replaced) }
  :: d_step { later_cut && held <= past && inherited && (node == accepted || has_missed(node)) -> node_becomes(unknown) }

  /* Pushes, reports and restarts. */
  :: d_step { running && pending && held < named -> held = named;
       if
       :: node == none -> node = accepted
       :: has_missed(node) -> node_becomes(accepted)
       :: else
       fi }
  :: d_step { running && record == withdrawn && node != cancelled && node != lost && node != reverted ->
       node = (node == none -> accepted : node); hear_of_withdrawal() }
  :: d_step { running -> said = node; said_of = held }
  :: d_step { running -> running = false; node = none; held = 0 }
  :: d_step { !running && !pending -> running = true; inherited = past > 0 }
  /* A node starts on a closing take only if it is known to have aired. */
  :: atomic { !running && pending -> running = true; inherited = past > 0; node = accepted; held = named;
       if
       :: past == named && (record != closing || aired) -> start_on_it()
       :: past != named || record == closing
       fi }

  /* The leader. */
  :: d_step { !stop_proposed && !stopped -> stop_proposed = true; proposed ! STOP }
  :: d_step { !amending && may_rename && word == missed && named < NAMINGS -> amending = true; proposed ! RENAME }
  :: d_step { !amending && record == accepted && word == missed -> amending = true; proposed ! failed }
  :: d_step { !amending && record == closing && !over(word) -> amending = true; proposed ! given_up }
  :: d_step { !amending && record == closing && word == cut -> amending = true; proposed ! accepted }
  :: d_step { !amending && pending && !stop_proposed && over(word) -> amending = true; proposed ! said }
  :: d_step { !amending && record == withdrawn && (said == cancelled || said == lost || said == reverted) ->
       amending = true; proposed ! said }

  /* The log. */
  :: atomic { proposed ? [STOP] -> proposed ? _; stop_proposed = false; stopped = true;
       if
       :: pending -> log_becomes(withdrawn)
#ifdef NEAR_DOES_NOTHING
       :: skip
#else
       :: pending -> log_becomes(closing)
#endif
       :: else
       fi }
  :: d_step { nempty(proposed) && !(proposed ? [STOP]) -> proposed ? entry; amending = false;
       if
       :: entry == RENAME && pending -> assert(!stopped || stood); named++
       :: entry == accepted && record == closing -> assert(aired); stood = true; log_becomes(accepted)
       :: entry != RENAME && entry != accepted && (pending || record == withdrawn && log_withdrawn(entry)) -> log_becomes(entry)
       :: else
       fi; entry = 0 }

  :: assert((record != cut && record != resumed && record != reverted || aired) &&
            (record != cancelled && record != replaced || !aired))
  od
}
