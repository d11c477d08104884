# An activation just after a restore played another stream

Found by a model that tested the clients and had written none of them.

**How it showed.** With no fault. A controller connected stream A 0.3 s after a restore, got 200, and heard 4 frames of stream B, unmarked.

**Cause.** [An earlier fix](restore-airs-a-spares-other-stream.md) kept a spare on its last stream until a destination had been put back off it. Takes counted on that stream having stopped at the restore.

**Fix.** That part is undone: the spare has no stream meanwhile.

**Cost.** The destination that leaves is marked until it cuts. One that is taken to the spare meanwhile is [marked until then too](restore-silences-a-destination-that-stays.md).

**Test.** `nmos_node.TakenAfterRestore`.
