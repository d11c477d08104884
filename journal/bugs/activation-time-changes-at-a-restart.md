# A receiver's `activation_time` changed when its node restarted

Seen by a model that tested the clients and had written none of them.

**How it showed.** After a restart, the time in `/active` was 20 ms earlier, or null.

**Cause.** A running node has the time from the take that cut. One that has restarted has only the stored activations, each with its salvo's instant, and one time of the last cut for the whole destination.

**Fix.** An activation's time is rounded up to its destination's frame, as its take was.

**Left open in 0.6.0.** A level that a salvo switched shows its destination's last cut, or null if it is back on its first route. Showing the last cut there too would date levels that were never switched. The cure is a time for each level in every timeline, which changes snapshots and pushes, and was not tried. An activation whose take was given a later frame also goes back to its first time.

**Closed** by [recording the fact](../stream-tags.md).

**Tests.** `nmos_node.ActivationTimes`.
