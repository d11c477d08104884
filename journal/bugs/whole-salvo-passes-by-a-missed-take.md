# Half of an all-or-nothing saved salvo went on air

The journal gave this as [a cost](../yielding-to-locks.md). A model that tested locks, and had written none of them, showed it on real processes with no override.

**How it showed.** An output was taken to the source that a scheduled salvo names, and locked at once. The take missed, and the lock cancelled it. The salvo cut everywhere else, and the lock's answer did not name it.

**Cause.** The salvo passed the lock on the strength of a take that was under way, and nothing looked again.

**Fix.** If the salvo comes second, it waits for that take to be decided, as one that is fired at once does. If the lock comes second, the entry that withdraws the take stops the salvo whole, and the lock names it.
Nothing is forecast: only the end of a take that the lock had met can do this.

**Tests.** `PassedByATake.*`, and `RestatedOverride.ThatMissesAfterAllLetsNoWholeSalvoPass`.

**If the salvo's frame came first,** its other routes were settled, and it stayed split. They are now left open until that take is decided, and are put back if it is withdrawn, as for any whole salvo that a lock meets too late.
That costs up to a second in which a route of it that misses gets no new frame. The test is `SavedSalvo.IsPutBackIfItCutsBefore*`.
