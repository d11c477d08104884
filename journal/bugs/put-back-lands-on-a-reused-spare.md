# A locked output was put back on a spare that had been given another stream

Found by a model that tested the clients and had written none of them.

**How it showed.** A node was cut off for 5 s, and fired a take that a lock had stopped meanwhile. A controller that retried its 503 was then given the spare that the output had left.
The output was put back on that, and played the controller's stream, `live`, for good. Likewise, a cut-off node that fired a cancelled take of another node's spare aired that spare's next stream.

**Cause.** A spare counted as in use by what played and by the takes that waited. A put-back names no flows: it goes to the timeline's base. And a withdrawn take was no loan, though its node might still fire it.

**Fix.** A node keeps a spare for a destination that is to be put back on it, and listens to it. It may choose before it has heard of the withdrawal, so the registry also refuses a new stream for
a spare that is wanted by a destination with a withdrawal that has fallen due, or with a put-back. A withdrawn take on another node is a loan until that node has confirmed it.

**Set aside.** Holding every spare until the take that left it is folded into the base: a controller that switches quickly would run out of spares.

**Cost.** A cancelled take of a dead node holds another node's spare until that node returns or is removed. An activation may get 500, "ask again", during a put-back.

**Tests.** `nmos_node.LockedOnSpare`, and `SpareStreams.OneKeepsItsStream*`.
