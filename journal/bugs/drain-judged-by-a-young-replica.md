# A replica that had just started judged drains wrongly

Found by a model that read the drain's code, and by the test that was written for that.

**How it showed.** A drain that reached a replica before it knew the time could overtake the undrain sent after it. And for its first second, a
replica refused any drain for good, with "the registry would lose its quorum".

A model that tested the core also saw a node's drain overtake its undrain at any replica, since only routers were checked.

**Cause.** The drain's arrival was dated only if the time was known. A replica has a quorum before the other processes have reported to it, and took
them all for down.

**Fix.** The arrival is dated afterwards, by the steady clock. A replica listens for 1.5 s after a start, stall or cut-off before it judges a drain or
an `apply`.

**Cost.** Such a drain or `apply` waits for up to 1.5 s.

**Tests.** `editions.RouterDrain.NorAtAReplica*` and `IsNotRefusedByAReplica*`.

**What a second model found.** It tested this fix, and had written none of it. After the time was set back, an old undrain looked later than every
drain. It must now also be a later entry (`editions.RouterDrain.IsNotRefusedForAnUndrain*`).
