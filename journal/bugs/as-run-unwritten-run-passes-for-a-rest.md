# A run whose as-run log was never written passed for a clean stop

Found by a model that tested the operator's tools on real processes.

**How it showed.** After a clean stop, the plant ran on a nearly full disk, and had an outage. After the next start the log had neither the outage nor `missing`.

**Cause.** The ledger's note of the stop was undone only by a write that succeeded.

**Fix.** A write that fails already stores the ledger alone, for which a nearly full disk has room. That now drops the note.

**Test.** `RestedLog.ARunOnALowDiskIsAGap` failed before.

**Still open.** A file that takes no write at all keeps the note: `RestedLog.KnownIssueARunThatCouldWriteNothingAtAllIsNoGap`. Only the registry's own log then shows that it served. A rule that looks there for an entry in the rest was not tried. It must tell those from the entries that the present run makes before it watches, and a snapshot may have replaced them.
