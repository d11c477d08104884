# A time in which the registry served passed for a clean stop

Found by a model that tried to break the latest fixes, on real processes.

**How it showed.** One replica was stopped cleanly, and the others recorded an outage. Then one of those lost its file, and the other died. The log had neither the outage nor `missing`.

**Cause.** A replica that covered earlier times was taken to have kept its file. It may have copied them since.

**Fix.** Each replica says how far its own file had watched when it started, which is never copied. It counts toward a rest only if that is known, and before the rest's end.

**Test.** `RestedLog.AReplicaThatLostItsFileCannotSayThatItDidNotServe`.

**An old copy.** Another tester put a running replica's folder back as it had been, and the time passed for a rest again. A replica now counts only if its own file noted a stop. So a majority must have been told to stop, which is what the manual says. `RestedLog.NorCanOneWhoseFileIsAnOldCopy` failed before this.
A copy that was made during an earlier clean stop still counts. If the only other replica that served is gone, and every node has restarted, that history leaves the same files as one in which the copy's replica stayed stopped.
