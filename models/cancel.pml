/*
 * A cancel that the leader found to be in time, and that may then take any time to commit and to reach the node
 * (src/registry/state/take_stops.cpp). The node may restart, and its reports may be any age.
 *
 * Checked: the take is put on record as stopped only if it never cuts, and as fired only if it did.
 * Each of these switches takes out a rule, and the check must then fail:
 *   TRUST_TIMING    the cancel's own entry says that the take is stopped
 *   ANY_REPORT      a report counts though it was made before the node had the cancel
 *   FORGET_RESTART  a node that starts after the frame says that it never fired the take
 */
mtype = { OPEN, STOPPED, LOST, FIRED };

bool committed, past, cut;
bool running = true, holds = true, fired; /* this run of the node */
mtype knows = OPEN, reported = OPEN, proposed = OPEN, record = OPEN;

#ifdef TRUST_TIMING
#define at_commit STOPPED
#else
#define at_commit OPEN
#endif
#ifdef ANY_REPORT
#define says (knows == OPEN -> STOPPED : knows)
#else
#define says knows
#endif
#ifdef FORGET_RESTART
#define at_start STOPPED
#else
#define at_start (past -> LOST : STOPPED)
#endif

active proctype plant() {
  do
  :: d_step { !committed -> committed = true; record = at_commit }
  :: d_step { !past -> past = true; fired = running && holds; cut = fired }
  :: d_step { running && holds && committed -> holds = false; knows = (fired -> FIRED : STOPPED) }
  :: d_step { running -> running = false; holds = false; fired = false; knows = OPEN }
  :: d_step { !running && !committed -> running = true; holds = true; fired = past; cut = cut || fired }
  :: d_step { !running && committed -> running = true; knows = at_start }
  :: d_step { running -> reported = says }
  :: d_step { committed && record == OPEN -> proposed = reported }
  :: d_step { record == OPEN -> record = proposed }
  :: assert((record != STOPPED || !cut) && (record != FIRED || cut))
  od
}
