# A cue that a forced recovery lost ignored a new link offset

Found by a model that read the code and had written none of it, and shown in the simulator.

**How it showed.** A node was away, and only it held a cue. Its output's link offset was raised by 270 ms. The cue then cut 13 frames after its instant, and after the salvo's other destination.

**Cause.** A change of offset gives new frames to the takes in the log. Adoption copied the node's frames as they were.

**Fix.** Where an offset has moved, adoption gives each waiting cue the frame that is due at its instant. Refusing the change would not do, since the log may have lost that too.

**Test.** `OffsetsAndRecovery` in `editions_test`.
