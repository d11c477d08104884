# Needless mutes

## The problem

36 of 100,000 search seeds marked two-clock audio with no excuse. We replayed 38 such seeds with every link's verdicts, every clock's bound and each mark's reason printed, and sorted them.
Half had stamps that proved alignment, and were muted by [testimony](clock-testimony.md). Those of the rest that we traced had three causes, and mending them cleared the others.

## A step while a link warms up

Seeds 70111037 and 70085477. A link keeps the best message each way in blocks of 50 ms. A step inside a block makes its round trip too short by the step. That became the link's floor for 64 blocks,
every other block looked noisy beside it, and the error went from 0.9 us to 7 for 4 s. There was a check for such a block, but its margin was 4.5 us, and both seeds had a second step of 5.

A smaller margin would have thrown away honest warm-ups, since the check used raw round trips, which are out by the drift over a block (2 us). It also needed a known round trip, so a step during a link's first warm-up was never caught.
That one spoils the first round trip, against which every later one counts as a change of path: by reading, a mute for good.

| Option | Why not |
|---|---|
| Carry the old rate over the restart, and check each exchange against it | It needs a past, which a link that has just started lacks, and is wrong if the neighbour's oscillator was changed. |
| Leave outlying blocks out of the floor | A step between two blocks has no outlier, and bends the rate. |
| **Ask whether any one rate fits all the blocks**, with the least round trip taken from single exchanges | A step spoils at most three of those. One test replaces two, needs no past, and runs at every block, so a warm-up starts again at once. |

A harsher search (up to four faults, and steps from 1 us) then found seed 83007149, where a step spoiled more than three. On a 10 ms link an exchange's two messages are 20 ms apart, and every exchange in that time straddles the step.
Links of over 4 ms there and back now pair their messages as long links did, each outward one with the inward one that came as it left.

It also drew steps of 2 and 3 us, which are meant to pass unnoticed. They spoiled the floor of a link that was ready, in the same way, and a few of them on one path muted for 3 s (seeds 84010241 and 84010325).
Such a block is now left out.

## A change that passed for noise

Seed 70030067: a path grew by 2 ms during a warm-up. The link called itself ready with a tolerance of 2 ms, and then took a step of 435 us for agreement. It was blunt until both had aged out.
A link that is too blunt to show a sample, while its latest round trips are tight and far above its floor, is now measured afresh.

## The bridge between two roots, counted twice

Seeds 70020311 and 81018827. When the root changes, one frame has packets of both terms. They were summed up in one claim, counted from the old term, so that the bridge was added for each source: 19 + 67 + 19 + 69 tenths of a microsecond,
against a budget of 168. No two packets are that far apart. Each term's packets now keep their own claim.

The bridge was also stated for the moment at which the root's beat would go stale, 2 s ahead on a plant with 270 ms links. That made it 11 us. The root now gives it for both ends of that time, and each clock takes what applies.
We first meant to make far candidates for root wait longer, so that two would not step forward at once. But the bridge grows with the square of the wait, and would have muted more.

The harsher search also found a misaligned frame there (seed 83027417, three faults). The root stepped with part of a far venue, so the old term had two readings 23 us apart, and each side elected a root that bridged to its own.
The sources between them had doubted the old term, but dropped that doubt with it. A clock now keeps it, as the least that its bridge can be.

## On real processes

Eleven processes on a quiet 8-core machine took 48 drawn steps of 5 us to 4 ms, five seconds apart, in four runs side by side. None misaligned a frame. The median mute was 1.2 s, the longest 2.3 s and the next 1.8.
The mutes of 8 s that had been seen on real processes did not come back. These runs killed no router, so they do not try the case in which a dead link holds a testimony open.
Later, with positive confirmation in place, 40 simulated steps that were each followed by the loss of a router for good muted at most 199 frames of three outputs, which is 1.3 s each.
