# Another sender played on the second leg if both pictures were letterboxed

Found by a model that tested the fixes and had written none of them.

**How it showed.** Two unlike pictures with black top rows were each sent in a burst. When the first leg stopped, the other picture played as `live`.

**Cause.** One packet is kept for comparison each millisecond, which of a burst is always the first.

**Fix.** A kept packet of one colour gives way to the first in its picture that is not. See `Legs.AnotherSenderOfBurstsNeverPlays*` in `edge_test`.

**What that missed.** Pictures that began with the same pattern still passed for one. Comparing another row in each picture would have missed legs that differ only at the top.
So a packet is now kept from each eighth of the picture as well. These only add doubt, once for each picture, so bands that are alike hide nothing. See `Legs.AnotherSenderOfBurstsNeverPlaysThoughBothBeginWithOnePattern`.

**Cost.** A stream with two legs copies and compares eight more packets of each picture that comes in a burst, and twice as many of one that is paced. It is still a sample: legs that differ only between those packets pass for one.

**The sample is gone.** Every packet came to be compared, but by a fifth of its bytes. A model that tested NMOS then aired the wrong picture, with idents 12 pixels wide. Every byte now counts. See `Twins.EveryByteOfAPicturesPacketCounts`.
