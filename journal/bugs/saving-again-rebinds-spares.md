# Saving a salvo again rebound its spares

Found by a model that tested the clients, and had written none of them.

**How it showed.** A saved salvo named a spare, which was later given another stream. Firing it was rightly refused. But after an edit of any other row, it aired the new stream.

**Cause.** Each save noted the streams that all spares had then. The request has only names, so an edit looked the same as choosing that spare afresh.

**Fix.** The replica compares the routes with those that are saved, and the entry lists the spares that have no route in common. Only those take a new stream.
So do all in a save of the current routes, or in one that changes nothing, which is how an operator accepts the new stream.
An entry without the new fields replays as before. If the replica compared with an outdated revision, no spare takes a new stream.

**Cost.** A salvo keeps only digests, so an edit cannot tell which one was that spare's, and drops it. The salvo is then refused even if the spare gets its first stream back, until it is saved unchanged.

**Tests.** `registry.SpareStreams.ItStillIsAfterAnEdit*` and `nmos_node.EditedSalvo`.

**The fix caused a bug.** A sheet of a saved salvo has no description, so saving it back counted as an edit, and the fire was refused until a second save. To leave the description out is now no edit. A changed `require` still is.
