# A run whose as-run log was never written passed for a clean stop

Found by a model that tested the operator's tools on real processes.

**How it showed.** After a clean stop, the plant ran on a nearly full disk, and had an outage. After the next start the log had neither the outage nor `missing`.

**Cause.** The ledger's note of the stop was undone only by a write that succeeded.

**Fix.** A write that fails already stores the ledger alone, for which a nearly full disk has room. That now drops the note.

**Test.** `RestedLog.ARunOnALowDiskIsAGap` failed before.

**A file that takes no write at all** keeps the note. Nodes now keep their outages in [the journal](../nodes-journal.md) until those are stored, and a start among them shows that the registry served: `RestedLog.SoIsOne*`.
