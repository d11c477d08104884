# A save of the current routes overtook a take

Found by a model that checked a record of clients' requests, and had written none of the code.

**How it showed.** A take, and then a save of the current routes, go to one replica with no wait for the first answer. The save holds the source from before the take.

**Cause.** That replica reads the routes from its status, which does not wait for its earlier requests.

**Fix.** The save waits until its replica has answered every earlier request that may switch one of its destinations. Later requests wait behind it until it has read the routes, or they would get into it.
With no such earlier request, nothing waits.

**Cost.** A take, a save of its destination and a further request, all sent at once, delay the last by about two round trips. If the first take is slow, the save gets 503 after 300 ms, and the rest go on.

**Rejected.** The leader could read the routes in the request's turn, and delay nothing. But a saved salvo is JSON with names, which only the web layer writes.

**Tests.** `SavedOrder.*` in `editions_test`.
