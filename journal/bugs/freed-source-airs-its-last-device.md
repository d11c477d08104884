# A freed source aired its last device

Found by a model that tested the clients and had written none of them.

**How it showed.** A `"*"` source was freed and took the next device. A take of it, to a destination with a link offset of 1 s, played up to 20 frames of the last one, unmarked.

**Cause.** [The wait after a new stream](second-take-airs-a-spares-last-stream.md) was for open spares alone.

**Fix.** It is for `"*"` sources too. One that names its sender means the same thing before and after, and does not wait.

**Cost.** The registry cannot tell a new device from a new label or port. For a link offset after any of them, a take waits, and a route that names a sooner frame is rejected.

**Test.** `FreedSource.IsCutToOnNothingThatWasCapturedBeforeItsNextDevice`.
