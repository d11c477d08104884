# One damaged packet could bar the second leg for good

Found by a model that tested the inputs and had written none of them. No release had it.

**How it showed.** One bit of one packet differed on the second leg, and the first stopped 200 ms later. Nothing played again. In silence the two could be any time apart.

**Cause.** One difference made the second leg another sender until the legs had agreed for 0.5 s, and another sender there never starts without a `source_ip`.

**Fix.** It takes two, as it does for a timestamp. After the first, the legs are still compared, and protect nothing until they have agreed for as long as before.

**Test.** `Legs.ATwinThatDifferedInOnePacket`.
