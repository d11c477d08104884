/*
 * A take that missed its frame, and a later one that replaces it at the node but may have been cancelled
 * (src/registry/core/reconciler.cpp). The cancel is proposed before the later take's frame, but may take any time to
 * commit and to reach the node, and the node's reports may be any age.
 *
 * Checked: the first take is put on record as replaced only if the later one stands.
 * Each of these switches takes out a rule, and the check must then fail:
 *   SETTLE_ALONE      the later take need not still be on the timeline
 *   IGNORE_PROPOSALS  a cancel that is proposed but not yet applied does not hold the verdict back
 */
mtype = { CANCEL, SETTLE };
chan proposed = [2] of { mtype };

bool cancelling, cancelled, settling, on_record; /* at the registry */
bool fired, replaced;                            /* at the node */
bool reported;                                   /* as replaced, in the last report that the leader has */

#ifdef SETTLE_ALONE
#define stands true
#else
#define stands (!cancelled)
#endif
#ifdef IGNORE_PROPOSALS
#define decided true
#else
#define decided (!cancelling)
#endif

active proctype plant() {
  do
  :: d_step { !fired && !cancelling && !cancelled -> cancelling = true; proposed ! CANCEL }
  :: d_step { !fired -> fired = true; replaced = true }
  :: d_step { cancelled && replaced -> replaced = false }
  :: reported = replaced
  :: d_step { reported && !settling && stands && decided -> settling = true; proposed ! SETTLE }
  :: d_step { proposed ? [CANCEL] -> proposed ? _; cancelling = false; cancelled = true }
  :: d_step { proposed ? [SETTLE] -> proposed ? _; on_record = true }
  :: assert(!(on_record && cancelled))
  od
}
