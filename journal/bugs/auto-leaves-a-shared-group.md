# "auto" could still leave two senders on one group

Found by a model that tested the clients and had written none of them.

**How it showed.** `cam3` was given `cam2`'s own group, and `cam1` and `cam2` were both given `cam3`'s. `"auto"` on `cam2` answered 200 and changed nothing.

**Cause.** A sender whose own group is taken gets the taker's in exchange. Only the first of those groups was checked for being shared.

**Fix.** The group at the end of the exchanges is checked.

**Test.** `KeptGroups.MoveASenderOffASharedGroupThatItWasDueInExchange`.
