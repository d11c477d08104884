# A restore's preview missed a take that had just been made

Seen by a model that tested the clients and had written none of them.

**How it showed.** Just after a take, the preview left its destination out, or gave its old source as `now`. The restore would have switched it.

**Cause.** The backup was compared only with what nodes had last reported.

**Fix.** The backup is compared with the route in the log too, and that is `now` if they differ. At first that was done only while the status read `pending`, which left out a take whose node had been silent for 2 to 4 s: the destination was `stale`, but its node still counted as alive. A forced recovery's preview is as it was.

**Test.** `nmos_node.FreshPreview`.
