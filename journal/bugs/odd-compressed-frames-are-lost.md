# Two kinds of sound compressed frame are lost

Found by a model that tested panels and compressed pictures and had written neither.

**How it showed.** The frame after one with no RTP marker was black. So were 96 of 100 frames from x264 with `slice-max-size=150`, which `why` said were not whole pictures.

**Cause.** A packet with a new timestamp that follows no marker is held to be wrongly stamped. And a frame's NAL units are limited, because each leaves in a packet of its own.

**Open.** Both rules guard against worse, and common encoders meet neither by default.

**Test.** `CodedInput.KnownIssue`.
