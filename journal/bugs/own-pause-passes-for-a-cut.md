# A router took its own pause for a cut, and objected

Found by the seeded search (seeds 2400010781 and 2400045503).

**How it showed.** A core router paused for 39 ms, and a node stepped 0.2 s later. A route between two other clocks, over a link of 80 ms, had a frame muted.

**Cause.** A link objects if a message was plainly late and word of the outward ones is overdue, since those may have been cut. A router that has paused sent none, so a round trip later that word always looks overdue.
One late message then made its plane object, while noise had made the other plane's word thin.

**Fix.** If nothing is known to be lost, and the late message came after the pause, word is overdue only from the end of the pause.

In the second seed a router resumed after 2.6 s, and read a message that had been plainly late 2 s before and one that had just been slightly late. It took the size of the one and the time of the other,
and objected until the link had been measured again. Now one run of late messages must be both plain and recent.

**Tests.** `drills.seed-2400010781` and `seed-2400045503`.
