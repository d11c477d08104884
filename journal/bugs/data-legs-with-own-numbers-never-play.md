# Two legs of data with one SSRC and their own sequence numbers never played

Found by a model that tested the clients and connectors and had written none of them.

**Cause.** The buffer told legs apart by SSRC, so both copies landed in one frame, which then seemed to have a gap.

**Fix.** Each leg has its own frames. A third set joins them, for a frame that neither has whole, until their numbers are seen to differ.

**Cost.** Data on two like legs is stored twice.

**Test.** `edge.Data.OnTwoLegsWithOneSsrcPlaysWhateverTheirNumbers`.

**What failed first.** A leg's own frame went before the joined one, and a frame that lacked an unnamed second field passed for whole, as a model that tested the fix found.
The joined frame now goes first, and a frame with fewer ends than the one before needs the next packet's number. See `Data.ThatLacksAFieldWhichItDoesNotName*`.

That rule then lost data that comes in bursts, whose next packet is too late, as another such model found. It now holds only if the frame just before had data.
A burst that loses its unnamed second field plays without it, as in 0.6.0. See `Data.ThatComesInBursts*`.

**The fix for data in bursts was taken out again.** A model that had written none of it showed that half a frame then played unmarked. So a burst with
fewer markers than the last is dropped, which is open (`edge.Data.KnownIssueThatComesInBursts*`). `Data.ThatComesInBurstsNeverPlaysHalfOfOne` fails with that fix put back.

**No rule can have both.** After a burst with two markers, take a whole burst with one, and a burst with two whose packets after the first marker are lost. They are the same packets at the same times.
Only the next packet's sequence number parts them, and in bursts that comes after the frame has played. A sender that names its fields, or sends an empty packet in each frame, has neither fault.
