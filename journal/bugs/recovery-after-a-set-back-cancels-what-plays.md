# After the time went back, a recovery cancelled the cue that was on air

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** One replica stopped before a cue cut. The plant's fast date was put right, the other two were lost, and the first was recovered. The cue was recorded as `cancelled`, and not `unconfirmed`.

**Cause.** `Adoption::may_have_cut_until` holds that nothing can have cut later than the present time.

**Fix.** It goes by the node's last cut alone. Only entries with `heeds_set_back` do so, and older ones replay as before.

**Wrong guess.** It first did so only for a salvo that was asked for at a time that is still to come. A second model saw that a recovery can be dated between the request and the frame.

**Cost.** Until the old time comes again, a cue that a lost entry had cancelled can be `unconfirmed`.

**Tests.** `registry.*SetBack.ARecoveryDoesNotCancelACueThatIsOnAir`.

**A lead.** `abandon_removed` judges by the date too.
