# While a device was away, its exact name switched another

Found by a model that tested the fixes and had written none of them.

**How it showed.** With receivers "PGM" and "pgm", and PGM unregistered, `take PGM` cut pgm, and `unlock PGM` left PGM locked. An absent sender
"CAM2" became the plant's cam2.

**Cause.** Names fell back on another case whenever no registered resource had the exact label.

**Fix.** The ledger remembers a digest of each label that has left or changed. A name that is or was a label matches only exactly.

**Cost.** Eight bytes a label in a snapshot, for up to 100,000; beyond that, some are forgotten. Labels that left before a snapshot of 0.5.0 are not known.

**Tests.** `Orders.DoNotGoToALabelInAnotherCaseOnceTheExactOneHasLeft`, and `Names.test_a_sender_that_is_away_*` in `takes_end_to_end.py`.

**What was weighed.** Looking only at locks and at receivers with a take waiting would have missed an idle receiver, and every sender.
