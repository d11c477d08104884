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
