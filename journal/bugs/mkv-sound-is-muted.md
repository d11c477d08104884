# The sound of an MKV or FLV file is mostly muted

Found by a model that tested foreign inputs on real processes, and had written none of them.

**How it showed.** ffmpeg sent AAC from such a file with only `-af arealtime`. All of the MKV's sound was marked, and three quarters of the FLV's. MP4 played. 0.7.0 does the same.

**Likely cause.** These containers round timestamps to a millisecond. Nearly every coded frame then begins with a small step, and each step marks a frame.

**Fixed in part.** Once [noise has been found](noisy-sound-plays-out-of-step.md), a step of less than a packet leaves no hole, so long as all of them come to 1 ms or less. The FLV's sound then plays whole by itself, and with `sync_by_arrival = true`.
A second cause showed: such a step can pass for a packet of another width, which took back the buffer.

**Open.** Beside a picture it is still muted. It lies where one rounded timestamp put it, which may be 24 samples out, and nothing says whether the file rounded down or to the nearest. To play it would be a wider tolerance.
The MKV's is still marked by itself too. By reading, each of its steps of 8 samples follows a packet of 16, so it passes for another width, and is dropped before it can count as noise.
To excuse that before noise has been found would let a true change of width pass for steps.
On the sender, `aresample=48000:async=1` cured the FLV, and the MKV in one run of two. With `:min_hard_comp=0.001,asetnsamples=48` after it, both played unmarked, and the manual now says so.

**Tests.** `RoundedSound.*`, of which `KnownIssuePlaysUnmarked` is expected to fail.
