# Putting a foreign stream on the timeline

**Problem.** ffmpeg and GStreamer start at random timestamps, run on their own clocks, and send a frame in one burst.
The fabric needs each frame on its grid, with the sound in step, for as long as the sender runs.

**Where to map.** Mapping timestamps as packets arrive leaves a hole or an overlap whenever the mapping changes. So content
is filed by the sender's timestamps and mapped when the node pulls it. A change then repeats or skips content.

**Sender reports give only the relation between streams.** Taking a report's wall clock as plant time fails as soon as the
sender's clock is wrong, or its pipeline has more latency than the buffer. The video is placed by arrival, and the reports place
the audio against it.

**Drift.** These were compared by reasoning:

| Option | Trouble |
|---|---|
| resample the audio | no payload would be the sender's bytes, and video still has to slip, so lip sync wanders by a frame |
| slip single samples | two clicks a second at 40 ppm, and the same wander |
| slip the whole source by a frame | one jump in the sound every 1,000 s at 40 ppm and 25 frames/s |

The last keeps lip sync exactly and changes no byte, so it was chosen. Lateness is the minimum over 500 ms, so a sender that
stalls and catches up moves nothing. In the test, 120 s at ±4,000 ppm has no hole and no sample of sync error.

**A bug that the restart test found.** A sender came back with a new SSRC 17 ms after it stopped, and played with its sound
1,392 samples out. Its first report had been thrown away as a stranger's, because the old stream still seemed alive. The last
report heard from anyone is now kept, and used if that sender takes over.

**A wrong first design.** The 100 ms buffer was first the flow's lag. Unit tests passed, but the first real run played
black: lag counts against the link offset, so with default settings a foreign source could reach no destination. The stream
now counts as captured one buffer after it arrives, and meets the same link offsets as any other.

**Not explained.** One 30 s trial of both tools, on a shared machine with a load average of 66, counted 1,223 late packets
and two slips with the default buffer. A second, sampled every second, counted none. Stalled senders are the likely cause.

Sound whose rate is not its picture's is now [resampled](foreign-clocks.md). Slips are marked, and reports are no longer taken at their word: see [untrusted senders](untrusted-senders.md).
