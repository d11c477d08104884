# A spare with an audio delay aired its last stream

Found by a model that tested the clients and had written none of them.

**How it showed.** A spare had a delay of 500 ms. One receiver left it, and another was at once given a second stream through it. Five frames of the first stream played there, unmarked.

**Cause.** The delay line outlived the change of stream, and no wait allowed for it.

**Fix.** An input counts its changes of stream, and the line empties when that count moves. So no later change of delay can reach the old sound, and a process that takes over has only a line of its own, under the same rule. The input's buffer is now emptied even if the new port cannot be had. An activation, and a take that wakes a spare, wait for the delay too, so as not to cut to silence.

**Cost.** Those cut later by the delay. A source that follows a registered sender to another address loses what its line held.

**Tests.** `AudioDelayOfASpare.PlaysNothingOfAStreamThatItHasLeft`, `SpareStreams.ATakeThatWakesOneWaitsForItsAudioDelayToo` and `nmos_node.DelayedSpare`.
