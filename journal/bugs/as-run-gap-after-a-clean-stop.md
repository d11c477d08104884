# A clean stop of over 2 s left `missing` for good

Found by a model that tested the log. [The first fix](as-run-disowns-what-it-has.md) covered only quick restarts.

**Cause.** A replica could not tell that nobody had served while it was away, and it stopped with up to a second unwritten.

**Fix.** It writes everything as it stops, and notes that. On its return the absence becomes a **rest** if most replicas cover none of it, the log has not gone back, and no node has dropped
runs that it told in that time. The accounts of nodes that played on are joined across it. Other replicas copy the rest once they have its lines.

A rest is kept apart from the covered times. Otherwise a month switched off would expire the log, and one that ended at a fast date would hide later gaps.

**Cost.** A replica's exit waits for that write. If every folder is put back from a copy made during a clean stop, and every node restarts too, nothing shows that the plant ran meanwhile.
Its outputs are then `unheard` for that time, with no `missing`.

**Tests.** `RestedLog`, `Rests`, and `cli.AsRun` on real processes.
