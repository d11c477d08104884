# A node with the old plant file fed the wrong source to air

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** Two sources changed places in the file, and the hosts were restarted one by one. Meanwhile an output played talkback, unmarked, and
showed the presenter as `live`.

**Cause.** Only control connections said which plant they were of. Trunks knew a flow by its number alone.

**Fix.** Every trunk control message carries tags of the sender's first and latest editions (`mesh/kinship.h`). Media is taken only from a neighbour
that has shown itself kin, and clock messages from none that has shown otherwise. An edition's ancestors are kin, so media flows while a change
spreads. Only the end with the later edition can see that two have parted, so it says so.

**Cost.** Up to 28 bytes in each trunk control message. Files that differ in any value no longer work together. One clock exchange may still pass
before the first hello, which is too few to lock on.

**Test.** `Strangers.*` and `Kinship.*` in `editions_test`.
