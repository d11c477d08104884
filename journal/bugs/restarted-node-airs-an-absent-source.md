# A node that restarts airs a cue whose source is absent

Found on real processes by a model that checked its record of requests against the promises, and had written none of the code.

**How it showed.** An unforced cue's source lost its signal, and the output's node was down for 3 s over the cue's frame. It started on black, and stayed so, though the old source was sound. The cue was `resumed`, and never failed.

**Cause.** `Crosspoint::starts_on` asks only whether the frame has come.

**Tried, and undone.** A node's first push marked an unforced take as closing, if it had come due, its source was absent, and the earlier one was present. The node then started on it only if its own note, or a replica, said that it aired.
That took a missing mark for proof that the take had not aired. A node that [had lost its note](aired-cue-fails-after-a-hand-over.md) went back to the earlier source for good, and the cue was on record as `failed`, which is worse than black.
It also compared each take with the timeline's base, and not with the take before, so it missed the second of two cues.

**Fix.** The node judges by its own media, and only a take that [the journal](../nodes-journal.md) shows it to have held and not aired. A lost journal shows nothing.

**Tests.** `registry.DeadNode.ItsCue*`, `ButItStands*` and `UnheardCue.*`.
