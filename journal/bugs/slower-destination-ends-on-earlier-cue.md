# Cues sent out of order left a slower destination on the earlier one

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** At a house rate of 50, a salvo for frame N+1 and then one for frame N left a destination of 25 frames a second on the source of N,
for good.

**Cause.** Both fall on one of its frames, and takes of one frame were ordered by entry.

**Fix.** They are ordered by the instants of their salvos, and only then by entry.

**What failed.** The first fix also reordered takes that were asked for at once. A new leader keeps those in order by each destination's frame, and not by
instant, so the earlier could have won. They now keep the order of their entries.

**Tests.** `registry.SlowerDestination.*` and `registry.Scheduled.TakesThatWereAskedForAtOnce*`.
