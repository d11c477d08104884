# Two spares that are taken together at once start out of step

**Open.** Found by a model that tested the fixes and had written none of them. 0.6.0 has it too.

**How it shows.** A foreign picture and a foreign sound that comes 90 ms later play at separate destinations. An immediate take puts both on one. They play 55 to 95 ms
out of step, unmarked, for 8 to 21 frames. A take that is scheduled 6 s ahead cuts in step.

**Cause.** `Inputs::pair` only joins them. They are aligned when the next 500 ms window closes.

**Weighed, not built.** Aligning at once would not cover a destination on another node, whose take may cut before the spares' node hears of it. That needs a mark until
they are in step. There was no time left to have either tested.

**Test.** `Spare.KnownIssueTwoThatAreTakenTogetherAtOnceStartOutOfStep` in `edge_test` is expected to fail.
