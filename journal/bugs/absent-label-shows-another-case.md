# The name of an absent receiver shows the one that differs in case

Suspected by a model that read the code, and shown by another in a unit test. It is open, and no fix was tried.

**How it shows.** With receivers "PGM" and "pgm", and PGM unregistered, the search behind `/destinations/PGM` and `/as-run?destination=PGM`
finds pgm. Takes and locks are not affected.

**Cause.** `find_third_party` sees only the listed receivers, and not the ledger's former labels.

**Test.** `nmos_registry.Orders.KnownIssueAreNotShownForALabelInAnotherCaseOnceTheExactOneHasLeft`, expected to fail.
