# A drain misses a third-party take that is accepted just after it was judged

Suspected by a model that read the code, and shown by another in the simulator. It is open, and no fix was tried.

**How it shows.** A node's drain is judged harmless, a take of its source to a third-party receiver is scheduled, and the drain is then accepted.

**Cause.** The leader has a drain judged again only if a timeline has moved, and such a take is on no timeline.

**What a fix needs.** Judging again after every such take could starve a drain. The leader must try those takes itself, as it does timelines.

**Test.** `diagnosis.Draining.KnownIssueSeesAThirdPartysTakeThatCameAfterItWasJudged`, expected to fail.
