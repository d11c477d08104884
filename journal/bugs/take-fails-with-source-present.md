# A take failed as "source absent" though its source was present

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** A scheduled take was dropped when its node was cut off for 2.5 s over its frame. At a link offset of 2 s, so was a take of a source
that had just come back. On one CPU, takes ended the same way with no such fault.

**Cause.** A take failed after 1 s from its first miss for want of media, whatever the source's own node said. That second included time spent cut
off, and a source that is back has no frames from a link offset ago.

**Fix.** A node leaves a long wait for a new frame out of the count. If the source is reported present, the leader allows 3 s and the link offset, and
a failure then says that the media did not arrive.

**Cost.** A take whose media cannot arrive fails 2 s and a link offset later.

**What failed.** The first attempt discounted the distance between two named frames. A frame that is named promptly but far ahead is no such wait, as
an existing test showed.

**Tests.** `registry.Ending.ATakeWhoseNodeWasPartitioned*`, `registry.LongLinkOffset.*` and `registry.LostMedia.*`.
