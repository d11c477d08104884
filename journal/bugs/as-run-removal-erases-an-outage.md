# Removing an output erased its latest outages

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** An output went black while its node was cut off or stalled, and `apply` removed it before the node reported. The log had no outage.

**Cause.** A report gave only an id, of which the new edition has no name, levels or rate.

**Fix.** The node tells those runs again with all three, and counts the frames that it skipped just before the removal. A replica remembers a removed output for 4 s, in case its node proves to have been silent already.

**Test.** `LoggedEdition.ARemovedOutputKeepsTheOutagesOfACutOff` and `ARemovedOutputKeepsAStall`.
