# A stall hides a source's shortest blip (open)

Found by a model that was making the independent check steady, after a second reader asked it to keep to the promised 4 ms.

**How it showed.** On a busy host, 10 of 2,100 steps of 4 ms in one source played one frame misaligned, with nothing marked. None of 2,100 of 8 ms did.

**Likely cause.** The source stalls between two exchanges, so none falls within the step, though a frame's stamp does. In simulation a stall of 4 ms, 0.5 or 1.5 ms after a step
forward, misaligns three frames in twenty steps. A stall of 2 ms does not, nor does a step back. That the real leaks were stalls was not shown.

**No fix was tried.** A source could withhold its word for any frame that it stamped just before a stall. On a busy host that would mute sound often.

**Test.** `drills.Limit.source-blips-as-it-stalls`.
