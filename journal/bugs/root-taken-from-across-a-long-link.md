# The clocks' root was taken from across a long link

**How it showed.** A venue's router, which was the root, paused behind links of unstated delay. The venue's two-clock sound was muted for over 2 s on most seeds. 0.8.0 muted nothing.

**Cause.** A clock that has only guessed the time waits longer for its turn as root. Leaving the links' own lengths out of that guess lets the root move back to the middle, but it also
let a router in the room take a vacant root as soon as the venue's other router. The venue's bounds then counted across the long link.

**Fix.** The lengths count again when the root is vacant, and are still left out when it moves back.

**Tests.** `drills.seed-77310000937` and `drills.seed-41700002484`, which had been expected to fail. Each failed on 6 of 6 seeds, and now on none.
