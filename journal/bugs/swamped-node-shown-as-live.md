# A swamped node's output was `live`, and was given takes

Found by the drill `starved-node`, after a change that only moved its timing.

**How it showed.** A node had skipped frames for a second. Its last frame was clean, so it showed `live`, and a take to it was accepted and failed.

**Cause.** All that it had skipped was one run, and `degraded` needs two.

**Fix.** On a swamped node one run is enough.

**Tests.** `drills.starved-node`, unchanged.
