# A returning replica added outputs to an old outage

Found by a model that tested the as-run log on real processes, and had written none of it.

**How it showed.** A node died, and a replica 1.2 s later. The node came back, an idle output was routed, and another was added. When the replica returned, every log gained `unheard` for both.

**Cause.** It had stored the node's stretch but not its ending, and wrote that from the destinations and routes of the present.

**Fix.** Until it has an ending, a stretch keeps what the node last said: how many destinations its edition had, and which were idle. Those get no line, unless a take was on its way. The timelines would not do, since they know only each level's latest cut.

**Test.** `MissedEdition.AddsNoOutputToAnOldSilence`.
