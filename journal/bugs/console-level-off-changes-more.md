# Switching a level off made a take change more

Found by a model that tested the console in a browser and had written none of the code.

**How it showed.** With Data off, a take of a camera also replaced `audio2`, which a whole take leaves alone. With Audio off, a source of picture
alone was refused with "sends no data".

**Cause.** A breakaway named the source on every level that was on, whether or not the source had it.

**Fix.** A breakaway is the whole take less the levels that are off. Only if the source has none of the levels that are on at the pick
are they named, for the registry to feed or refuse. The cost: one sound on two sound levels takes two picks.

**Tests.** `console.Breakaways`.
