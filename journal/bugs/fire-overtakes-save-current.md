# A fire overtook the save of current routes that came before it

Found by a model that tested the core and had written none of the code.

**How it showed.** Both were sent to one replica, 2 ms apart. The old salvo went on air.

**Cause.** Saving the current routes asks a quorum first, and held no place meanwhile.

**Fix.** Later requests about that saved salvo wait at the replica until the save has been submitted.

**Tests.** `editions.SavedOrder.*`.

**What a second model found.** It tested this fix, and had written none of it. A take overtook the fire that was held, and the fire then cut over it.
Once one request waits, all later ones now wait behind it.
