# A request that had to wait cut over a later one

Found by a model that tested the core and had written none of the code.

**How it showed.** A salvo came while an unlock of one of its destinations was being stored. A take 40 ms later cut first, and the salvo then cut over
it. A cancel sent instead got 404, and the salvo aired.

**Cause.** The leader dropped whatever it could not yet judge, and left it to its replica to forward again after 100 ms. Reading on, the same held for
an undo that waits for a report, which then undid its user's next salvo instead. And a replica forwarded what it held to a new leader in the order of
the ids' digests.

**Fix.** The leader keeps such requests in a line. A later one that shares a destination, setting, id or saved salvo with one in the line joins it, as
does an undo of the same user. Replicas forward in the order of arrival.

**Cost.** A take can wait behind another for as long as that waits: one commit for a lock, and up to 1 s for a node that a new leader has not heard.

**What a second model found.** It tested that fix, and had written none of it. An undo waited 1 s for a node that was long dead, and its user's lock
waited behind it while a cue cut. An undo now skips a silent node at once, and a lock waits behind takes for 100 ms at most. Two takes also swapped if
the first one's forwarding was lost. Each request now names the one before it, and the leader keeps one that is early.

**What a third model found.** A lock's 100 ms counted from its arrival, so an election used them up, and it passed a take that waited only for a
commit. It now passes only what waits for a node. A fire whose saved salvo had just been edited is read again by its replica, and came back as a new
request. The leader now holds its place for 300 ms.

**Tests.** `registry.Order.*`.

**What a fourth model found.** An undo that waited held up its user's unlocks and acknowledgements, and others' locks behind those. It now holds only
takes and locks. A fire that is read again kept its place only for the destinations that it had before the edit. The leader cannot read the new
routes, and holding every take would stall the plant. But only one replica's requests have an order. So it now holds the later takes and locks
of its user and of its replica, for up to 300 ms.
