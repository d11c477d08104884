# A cue that had aired was undone after a hand-over and a crash

Found on real processes by a model that tried to break the latest fixes, and had written none of the code.

**How it showed.** A node that was cut off from the registry aired a cue, was handed over, and aired another on a second output. Then it died, as did the first cue's source.
It came back on the earlier source, and the cue was `failed`. The loss of the node's note did the same with no hand-over.

**Causes.** The successor's `AiredNote` knew only of its own cuts, so its first write dropped the old process's marks. And the registry had just begun to fail a take of an absent source that nobody knew to have aired.

**Fix.** `Agent::inherit` notes what each output has played. The registry's rule is undone, which reopens [the bug that it was for](restarted-node-airs-an-absent-source.md).

**Tests.** `registry.UnheardCue.*`.
