# The as-run log lost the black frames of a node that was cut off

The manual stated it as a limit. A model that listed the broken promises counted it as one.

**How it showed.** A node was cut off for 30 s, and its output went black twice in the first 20 s. The log had only `unheard` and `heard`.

**Cause.** A node dropped each run and start after 5 s, whether or not anybody had heard of it.

**Fix.** The 5 s begin when most replicas have taken in the report. A hand-over passes on starts as well as runs.

**Cost.** A node keeps about 1,000 old runs, shared between its outputs, so that its reports stay small. Past that the earliest go, and their time is still within `unheard`.

**Test.** `KeptLog.HasTheRunsOfALongCut`.
