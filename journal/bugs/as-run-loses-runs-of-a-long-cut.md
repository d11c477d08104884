# The as-run log lost the black frames of a node that was cut off

The manual stated it as a limit. A model that listed the broken promises counted it as one.

**How it showed.** A node was cut off for 30 s, and its output went black twice in the first 20 s. The log had only `unheard` and `heard`.

**Cause.** A node dropped each run and start after 5 s, whether or not anybody had heard of it.

**Fix.** The 5 s begin when most replicas have taken in the report. A hand-over passes on starts as well as runs.

That first fix kept 1,000 runs, so that reports stayed small. The rest now wait, and each replica gets them 1,000 to a report. The node's account is extended only by the last page.

**Cost.** Up to about 50 MB, for 500,000 runs, and a page more in each report while it is cut off. Past that, runs are dropped, and their time is within `unheard`.
A node that is removed before it has told them sends only the first page.

**Test.** `KeptLog.HasTheRunsOfALongCut` and `LoggedEdition.ACutOffNodeKeepsThousandsOfRuns`.
