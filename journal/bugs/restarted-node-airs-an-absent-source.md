# A node that restarts airs a cue whose source is absent

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** An unforced cue's source lost its signal, and the output's node was down for 3 s over the cue's frame. It started on black, and stayed so, though the old source was sound. The cue was `resumed`, and never failed.

**Cause.** `Crosspoint::starts_on` asks only whether the frame has come.

**Fix.** A node's first push marks an unforced take as closing, if it has come due, its source is absent, and the earlier one is present. The node then starts on it only if its own note, or a replica, says that it aired.
Otherwise it misses, and fails as any take of an absent source does.

**Tests.** `registry.DeadNode.ItsCueOfAnAbsentSourceFails` and `ATakeThatHadCutStaysThoughItsSourceHasSinceGone`.

**What is left.** A node that has just started reports its own sources as absent, and a replica that has just started knows of none. Neither counts, or a plant that starts would air its earlier routes: `DeadNode.KnownIssueItsCue*`.
