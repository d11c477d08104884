# A node that restarted out of the registry's reach sent its sound with no delay

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** A source had a delay of 80 ms. Its node restarted while the registry was paused, and another node played 122 frames at 0 ms, as `proven`.

**Cause.** Capture starts as soon as the node has the time, and the delay came only with the node's settings.

**Fix.** A node keeps a copy of its delays in `delays/NODE`, and plays by that until it has heard from the registry.

**Cost.** One small write for each change. The copy lacks a change that was made while the node was down, and a node on an empty disk has none.

**What was weighed.** Sending no sound until the node is informed would silence every source that restarts while the registry is away, delayed or not.

**Test.** `Restarts.test_an_audio_delay_holds_without_the_registry` in `tests/web/nmos_node/restarts.py`.
