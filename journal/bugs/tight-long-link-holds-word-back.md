# Open: noise can hold back one plane's word of two clocks, and that plane alone then mutes

Found by the seeded search (seed 541001735), once `protection` was judged frame by frame.

**How it showed.** A two-clock route had 259 ms of link offset over a link of 238 ms. With no fault, blue's word was late for three frames. Red hid
that, but with red cut just then the sound was muted, after status had shown `both`. About one clock seed in 1,000 has such a spell.

On blue alone for 15 minutes, one of three runs had 236 frames muted, in spells of about a second.

**Cause.** By reading: three late messages in a row hold word back until the link's own are known to have been on time, which takes a round trip.
Noise does that now and then.

**Fix.** None was tried. Trusting that word would let a step through, and allowing a round trip more would refuse routes that play today.

**Tests.** `drills.KnownIssue.noise-on-a-long-link`.
