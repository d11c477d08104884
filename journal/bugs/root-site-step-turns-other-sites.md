# One site's step turned every other site's clocks

Found by the independent check, seed 21020.

**How it showed.** Both routers and the nodes of one site stepped. For 1.7 s clocks in six other sites turned at up to 4%, so their audio ended each frame up to 0.7 ms from its picture.

**Cause.** The root was in that site. A root falls silent when no link confirms it, but its neighbours had stepped with it, and did. Its term was the oldest, so once the links had been measured
afresh the plant took its time.

**Fix.** A testimony now says when a slip has proved to be a step. A clock whose stepped links lead to most of the plant does not become the root. If the root is among such clocks, they
give up the time as after a step of their own, and take it from routers that did not step.

**Cost.** One byte in a testimony. The site that stepped now turns, as any other would.

**Guessed wrongly.** At first a clock stood down only if it was in the root's own part. A root that had seen its own step was alone in its part, so its neighbour founded the next term with the
stepped time. Asking for one part with a majority missed a hub whose sites meet nowhere else, and made an innocent root stand down while its links were warming up.

**What stays.** The clock that stepped still makes up its error at up to 4%, with all its essences together. At the 0.1% that keeps a frame's end within a sample, a step of 10 ms would mute for 10 s.

**Tests.** `RootSite.ThatStepsMovesNoOtherSitesClocks`, on a star and on a ring. The independent check compares at the frame's end again, for every clock that did not itself step.
One run of 90 s with seed 21020 held that for 420,937 frames.
