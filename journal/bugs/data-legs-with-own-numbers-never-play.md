# Two legs of data with one SSRC and their own sequence numbers never played

Found by a model that tested the clients and connectors and had written none of them.

**Cause.** The buffer told legs apart by SSRC, so both copies landed in one frame, which then seemed to have a gap.

**Fix.** Each leg has its own frames. A third set joins them, for a frame that neither has whole, until their numbers are seen to differ.

**Cost.** Data on two like legs is stored twice.

**Test.** `edge.Data.OnTwoLegsWithOneSsrcPlaysWhateverTheirNumbers`.

**What failed first.** A leg's own frame went before the joined one, and a frame that lacked an unnamed second field passed for whole, as a model that tested the fix found.
The joined frame now goes first, and a frame with fewer ends than the one before needs the next packet's number. See `Data.ThatLacksAFieldWhichItDoesNotName*`.
