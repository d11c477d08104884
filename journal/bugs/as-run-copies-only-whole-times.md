# Some as-run lines never reached a replica that lacked them

Found by a model that tested the log and had written none of it.

**How it showed.** A new replica never got the takes of a `missing` time, nor first `started` lines from just before the plant's birth. One that had missed the cancel of a third party's cue
said `relayed`. Yet the lines of a replica from another life of the plant were copied.

**Cause.** Only time that another vouched for was served, and to anybody. A cancelled cue is filed under a time that the absent replica later watches for itself.

**Fix.** Whenever it may have missed something, a replica asks each other one for every line in its gaps, and for every take from its return on. A page says which parts of it are whole.
Messages name the registry's lineage.

**Cost.** The lines of a lasting gap are sent twice by each other replica after each return. What is there already is not written again.

**Tests.** `as_run.StoredLog.LinesInAGapAreCopiedAndItStaysAGap`, `as_run.KeptLog.ACueThatWasCancelledWhileAReplicaWasAwayIsCopiedToIt`, and `log_not_copied` in the drills.
