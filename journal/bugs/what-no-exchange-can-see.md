# Misalignment that no exchange can see

Known from the project's own records. These are **open**.

## Asymmetry from the first measurement

An exchange gives two figures: the delay out plus the offset, and the delay back less the offset. Lengthen the way out by x, shorten the way back by x, and set the far oscillator back by x: every stamp at both ends is the
same, for all time, since the oscillator's offset is unknown to begin with. Any rule therefore treats the two plants alike, and one of them is sound. Only what is not an exchange can tell: a second path that differs, a
round trip that the plant file forbids, or a host clock. All three are used already.

The one safe rule is to count the whole round trip as asymmetry, which is what a real link gets unless it states `max_asymmetry`. That mutes every two-clock route over more than about 3 km of fibre.

`Asymmetry.LimitThatWasAlwaysThereIsNotSeen` is expected to fail.

## A step that comes back between two messages

An oscillator is compared with another only when a message passes. A step that begins and ends between two leaves every stamp as it would have been. More messages shorten that time, and nothing ends it.

We tried 100 simulated blips of one source for each of 15 sizes and lengths, from -3 to 1.3 ms. None of the 1,000 that lasted 4.1 or 5.5 ms played misaligned, so the three that were never traced did not come again.
Of 500 that lasted 2 ms, 41 did. Links to a site with tight outputs now [exchange every 2.5 ms](whole-site-step-on-a-tight-offset.md), where they did every 7.7.

While every plane is stalled no message passes at all. We tried muting each frame whose word has such a gap. With stalls of up to 24 ms for 5% of the time, that muted 31% of a two-venue plant's frames, of which none had been
marked or misaligned. It was not kept.

`drills.Limit.shortest-blips` is expected to fail.

## Steps that noise hides

A message that a step makes early and noise delays by as much has the stamps of one that was on time. The same holds of a step under 4 us, which is what noise does to one message in a hundred. Two such steps on different links
are each within their link's noise. To allow for both, the bounds could sum to only 12.8 us, which would mute routes that are promised to play, and three steps would defeat that too. Neither has a test of its own.
