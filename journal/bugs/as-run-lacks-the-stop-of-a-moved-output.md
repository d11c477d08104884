# By the as-run log, a moved output played through a stop

Found by a model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** The plant was stopped cleanly, and started with a file that had an output on a new or renamed node. That output had no line for the stop. One that the file added was `unheard` from before it existed.

**Cause.** A node's silence listed its outputs in the new plant, and those that the restart had dropped. A moved output was in neither.

**Fix.** An output is a destination on one node. A restart that moves it removes one and adds another, as `apply` does. A silence from before the restart lists those that were removed, and not those that were added if their node is back.

**Tests.** `OtherFile.AnOutputThatItMovesIsUnheardDuringTheStop` and `AnOutputThatItAddsIsNotUnheardBeforehand`.
