# An earlier take overturned an immediate activation

Found by a model that tested NMOS and had written none of it.

**How it showed.** A take of a resting spare was accepted, to cut 0.6 s later. An activation of another foreign stream then got 200 and played for 7 frames, before that take cut over it.

**Cause.** The node named a frame, to give the stream time to start. A salvo that names a frame is a cue, and keeps no turn among takes at once.

**Fix.** An immediate activation states only the earliest time, and the leader names the frame.

**Test.** `nmos_node.LastActivation`.
