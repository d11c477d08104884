# A stamp that had waited 17 to 34 s confirmed frames to come

A lead from a model that read the clocks' code and had written none of it. It was not seen on real processes.

**Cause.** The confirmed-through time in a stamp wraps every 34 s, and is read as the one nearest to now. A run that had waited for over half of that, as in a
frozen router, gave word of up to 17 s ahead, and the ledger keeps the furthest word.

**Fix.** The packet's number has 32 bits and tells the run's age. The stamp of a run that is older than its feed keeps is not noted. It costs nothing,
since no frame that such word speaks of can still play.
