# An output that is put on a dead node had no `unheard` line

Found by a model that read the code while it fixed the lines of moved outputs.

**How it shows.** A restart with another file adds an output to a dead node, or moves one there. `apply` refuses to. The log has no `started` for it, but no outage either. If the node died in the stop before a restart that adds it, the line has the node's last word, from before the output existed.

**Cause.** A silence lists its outputs once, and a question shows `unheard` only at the end of a stretch of the node's account.

**Fix.** The restart's entry gives an `unheard` for each routed output that it adds. That is shown unless some replica heard the node within 4 s, or had never heard it.

**Tests.** `OtherFile.AnOutputThatItPutsOnADeadNodeIsUnheard` and `FromItsOwnTime*`.
