# A successor crashed half a second after its hand-over

Found by a model that tested plain RTP and had written none of it.

**How it showed.** A node had a destination at 1 frame a second, with an RTP output. `fabric restart` exited with 0, and the successor then died of SIGSEGV, with all of the node's outputs.

**Cause.** A successor rehearses into private rings, and an RTP output reads each frame where it was written. Those rings were unmapped when the old process left, about 0.5 s after
the hand-over. A frame of one second was still being sent from them.

**Fix.** Just before that, each output copies what it has yet to send of any rehearsed frame. Copying at the hand-over itself would be simpler, but would hold up every output
at the worst moment. At usual frame rates nothing is left to copy.

**Tests.** `HandOver.SendsTheRestOfASlowFrameOnceTheRehearsalsRingsAreGone`, and a case of `cli.HandOver` on real processes.
