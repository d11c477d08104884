# A forced recovery called a third party's delivered takes failed

Found by a model that tested the as-run log, upgrades and starts, and had written none of them. 0.6.0 had it.

**How it showed.** A device had cut. All replicas were killed, and one was started and recovered. The lookup, the history and the as-run log then said `failed`, and the receiver had an alarm.
It first looked like a fault of the upgrade, but needs only the restart.

**Cause.** A replica that restarts without a quorum applies nothing past its snapshot. The recovery read the orders from those entries, but not their deliveries, so each waited again and timed out.

**Fix.** It replays registrations, deliveries, withdrawals and acknowledgements too, on a copy of the ledger, and only then drops the registrations.

**Test.** `test_a_forced_recovery_after_a_restart_fails_no_take_that_was_delivered`, in `nmos_registry.EndToEnd.Waiting`.
