# The sound of an MKV or FLV file is mostly muted

Found by a model that tested foreign inputs on real processes, and had written none of them.

**How it showed.** ffmpeg sent AAC from such a file with only `-af arealtime`. All of the MKV's sound was marked, and three quarters of the FLV's. MP4 played. 0.7.0 does the same.

**Likely cause.** These containers round timestamps to a millisecond. Nearly every coded frame then begins with a small step, and each step marks a frame.

**Open.** No fix in the node has been tried. It would have to tell rounding from samples that are truly missing.
On the sender, `aresample=48000:async=1` cured the FLV, and the MKV in one run of two. With `:min_hard_comp=0.001,asetnsamples=48` after it, both played unmarked, and the manual now says so.

**Test.** `RoundedSound.KnownIssuePlaysUnmarked`, which is expected to fail.
