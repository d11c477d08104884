# A third party ended on the earlier of two takes

Found by a model that tested the clients and had written none of them.

**How it showed.** Of two takes at once, the first was in a salvo that woke a spare, so its frame was over 1.25 s off. The second got an earlier frame, and the receiver ended on the first one's source.

**Cause.** A take followed only those that were about to be handed over.

**Fix.** It also follows every waiting take that named no frame, as at the plant's own destinations.

**Cost.** A scheduled take whose frame is before such a take is refused as too soon.

**Test.** `Orders.ATakeFollowsOneThatWasAskedForAtOnceHoweverFarOffThatIs`.
