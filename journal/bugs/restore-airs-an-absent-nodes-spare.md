# A restore airs the last stream of a spare whose node is cut off

Found by a model that tested the clients and had written none of them.

**How it shows.** A restore gave a spare another stream while its node was cut off from the registry, and routed a destination of another node to it. That played the spare's last stream, `live`, for 134 frames, until the node was back.

**Cause.** The put-back waits for a fixed time, and not for word that the spare's node has its new input.

**Why 0.6.0 left it open.** It was found too late for a change to put-backs to be tested. No fix was tried.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `SpareStreams.ARestoredRouteIsMarked*`.
