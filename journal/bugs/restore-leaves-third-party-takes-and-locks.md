# A restore mishandled third-party receivers

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** A scheduled take was dropped, but stayed `accepted`. A lock was lifted, and the preview did not name it. By the code, a forced recovery
dropped such takes too.

**Cause.** A new epoch began without the NMOS ledger, and only takes and locks on timelines were looked at.

**Fix.** A restore cancels those takes and names those locks. A forced recovery carries the takes into its epoch.

**Tests.** `Waiting.test_a_restore_cancels_a_take_and_names_the_lock_that_it_lifts` and `test_a_forced_recovery_keeps_a_take` in
`tests/web/nmos_registry/takes_end_to_end.py`.
