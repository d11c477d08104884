# Gateways

Feeds from the internet are long-GOP streams on a stranger's clock. They cannot be cut on every frame, so something must decode them.
The options below were weighed by reasoning. Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where the codecs live | A second program, with a process for each feed | In the node, where a decoder's crash would end every flow, and every process would load FFmpeg |
| How it meets the plant | Plain RTP, so the node checks a gateway's frames as it does anyone's | A member of the mesh, which needs links and a clock of its own |
| Drift | Picture and sound are read at one steered point of the feed's timeline | Passing timestamps through. MPEG-TS sends sound in bursts, apart from its picture, so each feed's input buffer would need tuning |
| The passphrase | A file that only the gateway reads | A key in the plant file, whose text goes to every process and backup |
| Status | A file in the plant's folder, which its node adds to its reports with the file's age | The file alone, which only its own host could read. A control connection of its own, which needs a place in the plant and credentials in a process that parses strangers' data |
| Sound tracks in | They fill the levels in order | A map in the plant file. A destination's channel map already rearranges them |
| Sound tracks out | A pair of channels in each | One track for each level. AAC would take a sixth channel for bass, and filter it |

## Figures

In simulated time, a day at 100 ppm either way slips 216 frames, give or take one, which is what the drift needs.
Over five minutes at 500 ppm, with the sample clock a further 500 ppm from the timestamps, flash and beep stay within 23 ms at 25 frames/s.
With ffmpeg at both ends, beeps came from 6 ms before their flashes to 19 ms after, in five runs of about ten flashes. One took 1080i25 to 1080p50.

## What failed

- The demultiplexer skips FFmpeg's probing, to start sooner. Without it, only the first of the AAC frames that are sent together has a timestamp, and the first version
  counted the rest, about 40 a second, as malformed. They now follow on from the frame before.
- The first sending gateway never connected, since only the receiving thread did that. The test with ffmpeg found both.

## Feeds as broadcasters send them

| Question | Chosen | Not chosen |
|---|---|---|
| Fields | Every picture inside a gateway is progressive, one for each field, and the last step pairs them again. One path serves every mix of scans | Passing frames through. It is exact, but needs a second synchroniser, repeater and filler |
| HEVC that codes each field as a picture | libavcodec's parser reads `pic_struct`, which its decoder does not pass on, and the fields are woven | Doubling each field's height, which bobs |
| A short step of timestamps | One that runs on further than the last did, and than the clock has, by 250 ms | The discontinuity flag, which an encoder that restarts behind a relay does not set |
| Private data with no descriptor | It keeps a place as sound only if a track follows it | Always, which would mark a wide level for data that is listed last. Never, which put a track on another's channels. The cost is that real data before the only track marks that level, with the reason |
| A backup | Both are decoded, and one is chosen in each frame | Changing the link. It costs no CPU, but waits for a key frame, and cannot tell that the backup is broken until it is needed |
| Several callers | One encoding, and a send buffer for each | An encoder for each, which starts at once and costs a core each |
| SCTE 35 in the plant | SCTE 104, which is timed from its frame and which other equipment reads | The section as it came. Its times are of a clock that ends at the gateway |
| A marker on each H.264 slice | Once a sender has shown that, a picture plays only if the next one's first packet follows it, or it has the usual number of slices | Believing the last marker, which would play a picture that has lost its last slice |

The end-to-end test of splices found that a second field's timestamp rounded to the next frame, so an interlaced destination's pictures left 40 ms after its sound and data. The tests of fields and captions had passed with that fault.

### What is left

- No real broadcast encoder or decoder has been tried. ffmpeg judged the pictures and captions. The SCTE 35 and 104 messages were tested against bytes that a model wrote, and no other decoder has read them.
- SMPTE 302M going out, captions in HEVC going out, teletext, DVB subtitles and timecode.
- A vertical filter for progressive pictures that are sent interlaced, and interlaced H.264 in the plant.
- A feed's own pairing of fields is not kept into an interlaced source, so half of the time each frame has one field of two of its frames. Motion is right either way.
- A change to the backup is not seamless. That needs the two feeds lined up by their timestamps.
- A sender that begins to mark each slice and loses a last slice in its very first picture plays that one incomplete.
- H.264 of slices under 200 bytes, kernel forwarding behind a firewall, and a press that is stored as the quorum is lost are still in [the known issues](../docs/known-issues.md).
- Drifting RTP sound is not resampled at a node, and its slips show in `why` and a counter, but not in status or the as-run log.
