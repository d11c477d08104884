# Salvos that were sent together split on a modest link

Found by a model that checked a record of requests against the promises, and had written none of the code.

**How it showed.** With no fault, about half of 24 salvos split by up to four frames, on links that ended half full.

**Cause.** A salvo's frame allowed only for its own backfill. A flow that was reserved, but not yet playing, was taken to need none.

**Fix.** The leader keeps, for each link, until when earlier backfill holds it, and a salvo queues behind that. Backfill counts on three quarters of the
spare capacity. The last quarter is for later salvos. Only the leader hints a salvo that
holds a link for long, so that the routers serve them in the order planned.

**A wrong guess.** The first model had the queue alone, and let a salvo that waits need less of the past. It passed in the simulator, and 3 of 24 still
split on real processes. An answer holds all that has come by the time it is served, and later salvos' live media slows earlier backfill. With both
allowed for, as many split. The routers' counters then showed 2.5 times the backfill that had come in: a node asked again for packets that were
still queued, and got them twice. A process now ignores a request that a queued answer covers, which ends some of the copies, and a later salvo allows
twice the time for what is ahead of it. Two ways of ending all the copies were tried: ignoring every request while a join is unanswered, and passing such a
request upstream at once. Each split salvos in the drill `microburst-backfill`.

**Undone.** A salvo whose live flows would take more than that quarter was first made to wait, until its replica forwarded it again. A model that tested
this, and had written none of it, showed that such a take cut over a later one, that its cancel got 404, and that takes which fitted ended in 504. That was worse
than a split.

**The second fix.** Such a salvo now goes into the log at once, and so keeps its place. Only its joins wait: the entry says from when its nodes may
join, which is the earlier salvo's cut. It is then given the time to do without backfill, so no queue of waiting salvos can form.
At first a salvo scheduled half a second ahead held others up too, though it needs no backfill. A model that tested the fix found that.

**Cost.** Backfill is given a third more time on links, and a salvo behind others up to its link offset and a frame. One that waits to join cuts up to its link offset and four frames
after the earlier one, and a frame that it asks for before that is refused as too soon.

**A new leader** knew nothing of its predecessor's backfill, so its first salvo could fill the link and split that one. Before it plans, it now books the backfill of every salvo
on the timelines that is about to cut, as if none had come yet. So a salvo just after a hand-over may cut a little later than it need.

**Tests.** `registry.FullLinks.ASalvoCutsWholeThough*`, `registry.FullLinks.TakesKeepTheirOrderBehindBackfill`, `registry.FullLinks.SalvosThatAreSentTogetherAllowForEachOthersBackfill` and `mesh.Forwarder.WhatIsWaitingItsTurn*`.
