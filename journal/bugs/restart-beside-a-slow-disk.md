# A node gets no routes for long, if the registry restarts with one very slow disk

Found by a model that read the judge's changes and had written none of them, in simulation only.

**How it showed.** One replica's disk takes 5 s a write. All replicas and a node lose power. The node has no routes until about 35 s, though two
replicas are sound.

**Cause.** After a power cut an election needs every vote, and a voter must store the term before it votes. A candidate waited 4 s at most, and then
began another term, which gave the slow voter another write to make. The vote always came too late.

**Fix.** While it stores the term, a voter tells an unproven candidate that it will vote. The candidate keeps its term for as long as it hears that.
Who may vote, and what a vote proves, are unchanged.

**Cost.** One flag in the log's messages. The start-up rule still waits for two writes of the slowest disk, so the node has no routes for 10 s.

**Test.** `drills.restart-beside-a-slow-disk`, unchanged.
