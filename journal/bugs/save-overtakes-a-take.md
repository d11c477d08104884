# A save of the current routes overtakes a take (open)

Found by a model that checked a record of clients' requests, and had written none of the code.

**How it shows.** A take, and then a save of the current routes, go to one replica with no wait for the first answer. The save holds the source from before the take.

**Cause.** That replica reads the routes from its status, which does not wait for its earlier requests.

**Left to try.** Have the leader read the routes in the request's turn. Waiting for earlier answers alone would let later takes into the save, and holding those would let a save delay a take.

**Test.** `Upkeep.KnownIssue` in `editions_test`.
