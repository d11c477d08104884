# A time in which the registry served passed for a clean stop

Found by a model that tried to break the latest fixes, on real processes.

**How it showed.** One replica was stopped cleanly, and the others recorded an outage. Then one of those lost its file, and the other died. The log had neither the outage nor `missing`.

**Cause.** A replica that covered earlier times was taken to have kept its file. It may have copied them since.

**Fix.** Each replica says how far its own file had watched when it started, which is never copied. It counts toward a rest only if that is known, and before the rest's end.

**Test.** `RestedLog.AReplicaThatLostItsFileCannotSayThatItDidNotServe`.
