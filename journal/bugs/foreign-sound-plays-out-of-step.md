# Foreign sound played up to 800 ms out of step, or was muted where it played alone

Found by a model that tested NMOS and plain RTP, and had written none of it.

| How it showed | Cause |
|---|---|
| The picture of one input and the sound of another played 112 ms apart | Only open spares had cohorts |
| Shared sound played 160 ms out beside a picture that nothing related it to, even with `sync_by_arrival = false` | That was checked only against the sound's own leader |
| Locked sound that had moved with a camera off the grid played 13 ms out beside another | Locked streams had no cohort |
| After a stall of 3 s, ffmpeg's sound was 39 ms out for good | Lateness of a second counted as a new stream, whose reports were forgotten. Later ones were refused, as too far ahead |
| A loudspeaker was silent, since another destination had its sound beside a late or unrelated picture | The input held the sound back, or moved it out of its buffer |

**Fix.** [The destination decides, and needs evidence](../pairs-need-evidence.md). Sound that the buffer cannot hold beside its picture stays where it is, and remembers where it belongs.
A stream whose numbers and timestamps run on is the same stream, however late, and a report that agrees with the last is kept.

Four more were found by reading. Sound in an audio delay line stayed where it was when its picture moved, and is now marked until the line has run through. A node that started after its sender had stalled refused all its reports. If one stream restarted while the other was lost, the other was not placed again when it came back. And a queue that grew slowly passed for a second clock for good.

**Tests.** `Drawn.PairsPlayOnlyInStepAndSoundAloneAlwaysPlays` judges every picture beside every sound by their true times of capture. The rest of `pairs_test.cpp` has single cases, and
`e2e.Senders` runs the manual's commands. The drawn test first failed for a fault of its own: multiples of one constant, used as random offsets, passed for one clock.
It then found a real one: a stream that had stopped was moved at once, and its partner from the next frame, so one frame could play 80 ms out as a stall ended.
