# A source node that restarted or was handed over behind a one-way queue cost a later frame

Found by the seeded search: seeds 121071664, 122008717 and 310058871 for hand-overs, 99007071 and 122027758 for restarts.

**Causes.** A successor inherited the old process's dial, but not the course that its flywheel held. Its own first measurement was the middle of an interval as wide as the queue, so it dragged the
dial off, and jumped back when the queue ended. That marked a one-clock frame.

A node that has only guessed the time leans to the earliest that it may be, but stopped 4 ms short. It captured that much early, so a frame that was written a moment after it was due was over 5 ms late.

**Fix.** The successor adopts the old course while its own is wider. A node that is unsure by 8 ms or more leans all the way.

**Cost.** If the queue is in the other direction, such a node's media is up to 4 ms later than before.

**Tests.** `drills.seed-` and each of the five numbers.
