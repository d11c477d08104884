# A node gets no routes for long, if the registry restarts with one very slow disk

Found by a model that read the judge's changes and had written none of them, in simulation only.

**How it showed.** One replica's disk takes 5 s a write. All replicas and a node lose power. The node has no routes until about 35 s, though two
replicas are sound.

**Cause.** Not traced.

**Fix.** None was tried. It is open.

**Tests.** `drills.KnownIssue.restart-beside-a-slow-disk`.
