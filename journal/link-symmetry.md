# Keeping account of a link's two ways

**The problem.** A link counted as symmetric whenever its round trip was one at which it had been so before. But a queue in one way can make any longer round trip,
so [sound played misaligned](bugs/queue-passes-for-an-earlier-path.md).

| Option | Wrong for |
|---|---|
| go back to an earlier figure only if the round trip has fallen | two ways that shorten in turn, and then a queue; one way that grows, and the other that then shrinks |
| never forgive what a change seemed to do | a step during a reroute, which would mute for good |
| **account for each way, and forgive only what a step could explain** | opposite changes at once, which [no message shows](unmeasurable.md#two-histories) |

`Symmetry` keeps the line of the two oscillators from before a change. Once the link is measured again, the move from that line is the difference between the two ways' changes, and the round trip is their sum.

| The change | Counts as |
|---|---|
| keeps the round trip | a step |
| is alike both ways | no asymmetry |
| is in one way | that much, until that way goes back or the other follows |
| is unalike in both | the same, or until the round trip falls to where it was, since a clock may have stepped just then |
| crept, or came in a cut, in one way | that much, by [the line from before it](bugs/creep-and-opposite-change-cancel.md) |
| was not seen, as in a restart | all in the worse way. After such a fall, later growth adds to it |

Changes of under 12 us count only while they last, or a busy host would pile them up.

**Guessed wrongly.**

- *That the line shows a creep.* A creep in one way bends the measured rate, and then looks alike. A change must be four times the lines' error, and a creep discards the line.
- *That the latest line is the best.* One drawn in 100 us of jitter was 25 us out within 4 s, where one from before the jitter was 3 us out after 7 s.
- *That to compare before and after is enough.* A queue, and a shorter path within the second that it takes to measure again, added up to a step. The first is now entered as soon as it has lasted 0.1 s.

## What is muted that played

These are all the fixes to confirmation together. Each figure is the frames marked in one simulated minute of `drills/plants/two-venues.toml`, with `ptp_aware = false`.
Of its 12,000 frames, 9,000 have two clocks, and 6,000 of those cross the jittery uplinks.

| Fault | Two planes, before | After | Red only, before | After |
|---|---|---|---|---|
| none | 0 | 0 | 0 | 0 |
| stalls of up to 24 ms, 5% of the time | 0 | 0 | 0 | 35 |
| 1% loss on every link | 0 | 0 | 30 | 30 |
| 6 us of jitter on red | 0 | 0 | 56 | 56 |
| 10 us on red | 0 | 0 | 4,350 | 4,632 |
| 20 us on red | 0 | 6 | 150 | 5,991 |
| 6 us on both | 53 | 53 | 56 | 56 |
| 10 us on both | 3,365 | 3,659 | 4,385 | 4,723 |
| 20 us on both | 156 | 5,994 | 250 | 5,994 |

A calm Larkspur still mutes nothing (`Larkspur.*` in `clock_test`).
On real processes, one plane with a stated clump of 10 ms had 145 of 7,600 frames marked, where it had had 32: see [its page](bugs/clumps-mute-one-plane.md).

## Why a longer look does not lift the mute in jitter

The least of many delays does find the offset to a microsecond or two, and the bound uses it. But a frame needs proof that no clock had stepped while it was captured, and a step of 8 ms meets about one message each way.
Behind 20 us of jitter, a step of 21 us can leave one of them 1 us early and the other 21 us late, which stamp noise also does. Later messages say nothing of a step that has come back.
Between 10 and about 15 us, a stricter test for early messages might still prove it. That was not tried.
