# A node restarted with an old audio delay, or none

Found by a model that read the journal, and shown on real processes by one that tested NMOS and had written none of it.

**How it showed.** A write of `DIR/delays/NODE` failed as a delay of 80 ms was set. The node later restarted with the registry out of reach, and played its sound with no delay, as `proven`.

**Cause.** The copy counted as written before it was, and was never written again. No copy at all was read as no delay.

**Fix.** A failed write is made again. The old copy is removed first, which a full disk allows, and a copy in a folder that takes no writes is not believed.
Every node writes a copy, even of no delays. One that starts without a copy sends no sound until it has heard from the registry.

It still reports those sources as present. Otherwise a take just after a new plant's start would be rejected, for as long as a report takes.

**Cost.** A node with a new or failed disk is silent while the registry is out of reach. So is one that dies within the write.

**Still open.** A disk that comes back sound, but with an older copy, plays that delay while the registry is out of reach. With the registry in reach, it did not play in the test. The node cannot tell this from a true copy.
Silence at every start without the registry would close it, but would take every source's sound off air in the commoner case.

**Tests.** `nmos_node.AudioDelays`, whose last case is the open one.
