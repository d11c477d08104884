# After the time went back, a recovery cancelled the cue that was on air

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** One replica stopped before a cue cut. The plant's fast date was put right, the other two were lost, and the first was recovered. The cue was recorded as `cancelled`, and not `unconfirmed`.

**Cause.** `Adoption::may_have_cut_until` holds that nothing can have cut later than the present time.

**Untried.** Go by the node's last cut alone, for a salvo that was asked for at a time that is still to come. Stored entries must replay as before, so that needs a new field.

**Test.** `registry.SetBack.KnownIssueARecovery*`.
