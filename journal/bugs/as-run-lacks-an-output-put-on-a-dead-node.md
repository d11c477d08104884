# An output that is put on a dead node has no `unheard` line (open)

Found by a model that read the code while it fixed the lines of moved outputs.

**How it shows.** A restart with another file adds an output to a dead node, or moves one there. `apply` refuses to. The log has no `started` for it, but no outage either. If the node died in the stop before a restart that adds it, the line has the node's last word, from before the output existed.

**Cause.** A silence lists its outputs once, and a question shows `unheard` only at the end of a stretch of the node's account.

**Not fixed.** Filing the line at the last word would date it before the output. A line at the time of the change needs its own rule for when it is shown, so that it goes if any replica heard the node. That was designed no further, and no code was tried.

**Test.** `OtherFile.KnownIssueAnOutputThatItPutsOnADeadNodeIsNotUnheard` is expected to fail.
