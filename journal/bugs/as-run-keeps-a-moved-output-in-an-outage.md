# A moved output was in an outage in every later export

Found by a model that tried to break the latest fixes, on real processes.

**How it showed.** A restart with another file moved a dead node's outputs to another. They played, but each export began with their old `unheard` or `marked` line.

**Cause.** The old node's silence never ends, and only its own items were read.

**Fix.** An output's start on another node ends its outages on the first. The search for that reads only the blocks that have such an output, from the node's last word.

**Test.** `OtherFile.AnOutputThatItMovesOffADeadNodeIsInNoLaterOutage`.
