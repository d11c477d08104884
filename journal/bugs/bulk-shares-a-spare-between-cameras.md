# One bulk left commentary muted beside one of two cameras, though spares were free

Found by a model that tested NMOS and had written none of it.

**How it showed.** One IS-05 bulk gave two cameras the same sound. It played beside one. With a bulk for each it played beside both.

**Cause.** A spare that was on its way to one receiver was shared with any other, whatever their pictures. Only a spare that already played was checked.

**Fix.** A spare that is claimed or awaited is shared first only beside the same picture. Otherwise a free one comes first.

**Test.** A case of `nmos_node.Pairs`.
