# Failed activations, or a restore, erased a connection that still played

Found by a model that tested the clients and had written none of them.

**How it showed.** A receiver played a foreign sender, and two activations failed. At its destination's next cut, `/active` and IS-04 lost that sender and its SDP. A backup and a restore did the same after one failure, or after a take back to the spare.

**Cause.** [The last two activations count](scheduling-changes-active.md), and failed ones stayed among them. A backup held only the last.

**Fix.** From rules 4, the entry that fails a take drops its receivers' activations, as a cancel does. A backup lists both that count, the earlier first, and a restore keeps both. 0.5.0 reads such a backup, and keeps the later.

**Cost.** A backup has up to one more entry for each receiver.

**Tests.** `FailedActivation.IsForgottenWhileTheRestOfItsBulkStays` and `nmos_node.RevivedInBackup`.
