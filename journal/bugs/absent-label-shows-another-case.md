# The name of an absent receiver showed the one that differs in case

Suspected by a model that read the code, and shown by another in a unit test.

**How it showed.** With receivers "PGM" and "pgm", and PGM unregistered, `/destinations/PGM` and `/as-run?destination=PGM` gave pgm. So they did if
two receivers were labelled "PGM". Takes and locks were not affected.

**Cause.** `find_third_party` saw only the names of the listed receivers, and not the ledger's labels.

**Fix.** The rows carry a frozen copy of the former labels, and the labels that several receivers share. The former labels are kept in 256 shared pieces, so a copy is cheap.

**Tests.** `Orders.AreNotShownForALabelInAnotherCase*`.
