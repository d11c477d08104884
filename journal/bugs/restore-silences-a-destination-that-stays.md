# A restore silences a destination that stays on its spare

Found by a model that tested the clients and had written none of them.

**How it shows.** With no fault. A restore gave a spare another stream. A destination that stayed on it was silent for 33 frames, where it had been 4, until one with a link offset of 1 s had left.

**Cause.** Since [an earlier fix](restore-airs-a-spares-other-stream.md), a spare has no stream while a destination has yet to be put back off it.

**Why 0.6.0 left it open.** Undoing that would have the one that leaves play a stream that nobody routed to it, unmarked, which is worse. A cure must mute that destination alone, in the media path. It was not built.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `nmos_node.StaysThroughRestore`.
