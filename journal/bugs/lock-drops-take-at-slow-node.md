# A lock just after a take cancelled it at a slow node

Found by a model that tested the core and had written none of the code.

**How it showed.** Control to one node was 300 ms late, so its take was given a later frame than the rest of the salvo. A lock sent after the answer
cancelled that take, and the rest cut.

**Cause.** A take whose frame was not its place was taken to have missed.

**Fix.** It has missed only if it has been given a new frame.

**Tests.** `SlowNodeLock`.

**What a second model found.** It tested this fix, and had written none of it. The change also kept a cancel from stopping such a take. It now holds
for locks alone (`registry.Lead.ACancelJustAfter*`).

A third model's one run of that script still showed the take cut. The cancel's rule is as it was before the fix, when 8 of 20 cut.
[That has its own page](cancel-behind-a-slow-nodes-take.md).
