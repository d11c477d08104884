# An undo, or a saved salvo, could not go back to a foreign stream

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A destination was taken away from a foreign stream by a slip. From half a second later `undo` was rejected with "spare1 is absent", though the sender had never stopped.

**Cause.** A node stops listening to a spare that nothing is routed to, and so reports it absent. The registry took that for the stream's absence, and only a take could open the spare again.

**Fix.** Such a spare is **resting**, and its absence is no evidence. A take of it is accepted, for a frame by which its node has heard, joined and filled the buffer. While that take waits, no
IS-05 activation may give the spare another stream.

**Cost.** That salvo cuts about half a second and a link offset later. If the stream has really stopped, its take ends `failed` after a second, and is not rejected at once. The rest of
a salvo that requires all then cuts, as when any source fails after it was accepted. A third party's take of a resting spare still needs `force`.

**Weighed.** Listening on would keep every old group joined, and its traffic on the node's link, after a controller had disconnected it.

**Tests.** `RestingSpare` in `tests/web/nmos_node/keeping.py`.
