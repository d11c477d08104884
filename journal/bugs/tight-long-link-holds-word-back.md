# Open: at the limit of its link offset, a long link brings word too late on one plane

Found by the seeded search (seed 541001735), once `protection` was judged frame by frame.

**How it showed.** A two-clock route had 259 ms of link offset over a link of 238 ms, and was admitted. It plays on both planes, but shows `single`
now and then with no fault. That is true: with red cut, blue alone had nine frames muted.

**Cause.** Probably that admission allows for one spoilt exchange, and noise on a long link sometimes spoils more. It is not traced.

**Fix.** None was tried. A larger allowance would refuse routes that play today.

**Tests.** `drills.KnownIssue.seed-541001735`.
