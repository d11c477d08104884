# One copy for many destinations

**Problem.** A node copies a frame once for each destination that plays it. A Small National output node has 38 destinations on at most 22 cameras, and a monitor wall is more lopsided.

| Design | Why not, or why |
|---|---|
| Point layout 1's `offset` outside the slot | Its readers are told to check that against `slot_bytes`, and to copy the slot. |
| Interleave the slots, so that one `slot_bytes` spans every destination's | It keeps to the letter of layout 1. But a reader that copies the slot would copy the whole wall for each frame. |
| Map one page at two places in the file | tmpfs cannot. |
| A pool of frames beside the slots, with counts of their users | A successor or a restart would have to rebuild the counts, and the pool must be sized for the worst case anyway. |
| The writer withdraws a sharer's slot when it reuses the original | A new process does not know who shares what, so a slow reader could get a torn frame. |
| **A level names another slot, and the reader checks that slot's frame and sequence** | Chosen, and the only one built. The writer keeps nothing beyond the present frame. |

It is off by default, since no reader of layout 1 can follow it. Only destinations whose frames fall due together share, so a reader may still be seven frames behind.

`bench/flows.py --viewers 8`, on four CPUs of a busy Zen 5 host, one run each. All were clean. The source's node and the router, which did the same work, were 10 to 25% cheaper in the second runs, so allow that much.

| Flows, each with 8 destinations | The node's cores, layout 1 | Layout 2 |
|---|---|---|
| 8 of 20 Mbit/s | 0.027 | 0.019 |
| 4 of 207 Mbit/s JPEG XS | 0.142 | 0.060 |
| 2 of 1080p50 | 0.454 | 0.115 |
