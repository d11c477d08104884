/*
 * A saved salvo's take that yields to a lock (src/registry/state/take_locks.cpp). It names the source SAVED, which its
 * destination may or may not come to play by an override. Its node hears of each entry late, or never, and may restart.
 *
 * Checked: a node that holds the lock never fires the take. The record says that it was needless only if SAVED played
 * on its frame. If its frame came under the lock, only the override sets what plays in the end, and otherwise it cuts.
 * Each of these switches takes out a rule, and the check must then fail:
 *   UNLOCK_RELEASES_ALL  an unlock also releases a take whose frame has passed
 *   SKIP_IS_FINAL        a node that skipped the take never counts that as a miss, though the lock had gone in time
 *   TRUST_THE_BASE       the record goes by what the takes before it set, and not by what its node played
 */
mtype = { accepted, skipped, missed, cut, kept, withdrawn, SAVED, OTHER };

/* The log, and what the node holds of it. `base` is what the takes before this one set. */
mtype record = accepted, base = SAVED, held_base = SAVED;
bool locked, yields, held_locked, held_yields, was_locked, overridden;
mtype node = accepted, out = SAVED, played, out_on_frame;
bool past, locked_on_frame, restarted;

#define heard (held_base == base && held_locked == locked && held_yields == yields)
#define fired (node == cut && !held_yields)

inline hear() {
  held_base = base; held_locked = locked; held_yields = yields;
  if
  :: yields && node == missed -> node = skipped; played = out
#ifndef SKIP_IS_FINAL
  :: !yields && node == skipped -> node = missed
#endif
  :: else
  fi
}

active proctype take() {
  /* It may pass by a take under way that has yet to cut. */
  if
  :: out = OTHER
  :: skip
  fi;
  do
  :: d_step { !past && !was_locked -> locked = true; was_locked = true; yields = true }
  :: d_step { !past && locked && !overridden -> overridden = true; base = OTHER }
#ifdef UNLOCK_RELEASES_ALL
  :: d_step { locked -> locked = false; yields = false }
#else
  :: d_step { locked -> locked = false; yields = yields && past }
#endif
  :: d_step { !heard -> hear() }

  /* An earlier take cuts, on time or late, or the destination is put back. */
  :: d_step { !fired && out != held_base -> out = held_base }
  :: d_step { !past -> past = true; locked_on_frame = locked;
       if
       :: held_yields -> node = skipped; played = out
       :: else -> assert(!held_locked); node = cut; out = SAVED
       fi; out_on_frame = out }
  :: d_step { past && !restarted && record == accepted -> restarted = true; hear();
       if
       :: yields -> node = skipped; out = base; played = out
       :: else -> node = cut; out = SAVED
       fi }

  /* The leader, once the node has every entry. */
  :: d_step { heard && record == accepted && node == missed -> node = cut; out = SAVED }
  :: d_step { heard && record == accepted && node == cut -> record = (yields && base != SAVED -> withdrawn : cut) }
  :: d_step { heard && record == accepted && node == skipped && yields ->
#ifdef TRUST_THE_BASE
       record = (base == SAVED -> kept : withdrawn) }
#else
       record = (base == SAVED && played == SAVED -> kept : withdrawn) }
#endif

  :: assert((record != kept || restarted || out_on_frame == SAVED) &&
            (record != cut || !locked_on_frame || base == SAVED) &&
            (record != withdrawn || locked_on_frame) &&
            !(heard && node == skipped && !yields))
  od
}
