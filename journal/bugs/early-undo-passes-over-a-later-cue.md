# An early undo passes over a take that is scheduled after it was accepted (open)

Found by seed 2400520176 of the seeded search. It has not been shown on real processes.

**How it shows.** A salvo is given a frame some way off, as for a slow node, and is undone at once. Another take is then scheduled for a frame before both.
All three cut in order, and the undo puts back what played before the scheduled take, where it should put back that take's sources.

**Cause.** An undo's sources are fixed when it is accepted. [It waits](early-undo-restores-stale-source.md) for scheduled takes that are on the timeline, but cannot know of one that is yet to be asked for.

**What was tried.** The undo was made to wait until its salvo's frame had come. The seed then passed, but only because the scheduled take waited behind the undo, and was
rejected since its frame was past. That refuses valid work, so it was not kept. Letting the take pass would break the order of a user's takes and undos.
A cure needs an undo whose sources are worked out when it cuts.

**Test.** `registry.EarlyUndo.KnownIssueGoesBackToATakeThatIsThenScheduledBeforeItsSalvo` is expected to fail.
