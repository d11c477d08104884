# Jumps, queues and steps

## The problem

On separate machines, under five seconds of loss, two source nodes each sent a frame whose essences were 11 or 17 ms apart, unmarked.
In simulation, steps of 11 to 22 ms did the same, and the judge excused it. Blanking capture after a jump had not cured it.

Both reproduce on `drills/plants/noisy-hosts.toml`, simulated, six seeds each:

| | Before | After |
|---|---|---|
| twelve one-way queues of 24 to 60 ms, in 112 s | 27 to 41 misaligned frames, up to 30 ms apart; 3,300 to 4,200 late ones | none of either |
| 24 steps of 11 to 22 ms | 19 to 26 misaligned frames | none; about 120 marked `clock_bound` |

The queues now mark 5,900 frames where they marked 4,000: the misled clocks had been sending early, which hid part of the delay.
The counters of the run on real machines were not kept, so that it had this cause is inferred: 11 and 17 ms are half of plausible queues, and just over the limit for a jump.

## Three causes

1. **The dial followed the middle of its interval.** A one-way queue moves the middle by half its length. The bound stayed true, so two-clock routes were
   muted, but past 10 ms the dial jumped.
2. **One clock was taken to need no proof.** A picture sent before a jump and audio sent after it named the same clock.
3. **The test signal looked up true time when each essence was sent.** After an oscillator's step back, one reading has two true times, and the picture
   got the first and the audio the second. No jump is involved, which is why blanking after one did not help.

A stalled source was suspected too. A stall adds nothing to the dial, so late essences read the same times.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where to steer in a wide interval | The course already held, until a measurement is as good; the old one gives way at 100 ppm. Jump only if all of the interval is over 10 ms off. | Never jump: a step of an hour would never be undone. The nearest edge: a noisy first guess would stay for good. |
| How to mark a jump | Three spare bits of the clock's identity count jumps, so the receiver's test is unchanged and free. | Comparing runs: they change whenever links are lost, and would mute one-clock routes in holdover. Dropping packets: it gives the wrong reason, and a sender that starts again could mix two captures of one frame. |
| When an instant is captured | Once, as the clock first passes it, as hardware would. | Remembering the first answer: a lagging essence would still get the second occurrence. |

So a step that nobody can see in time, forward or under a millisecond, moves all of one clock's essences together and marks nothing.

## What the fixes uncovered

| Found by | Fault | Change |
|---|---|---|
| a test of queues | A router that started behind a queue took it for the path's delay, became root, and carried its site 17 ms off. | A round trip 4 ms over the declared one counts as a queue, and a clock that is unsure by 4 ms is last to be root. |
| seed 1350 | Media captured while a clock was ahead was sent after the jump back, with a good bound: 117 ms misaligned. | Stamps carry no bound until that media has gone. |
| seed 305416 | A restarted node vouched by its first parent, whose link was 173 us asymmetric, a frame before its second could object. | It waits for a link that is still being measured. |
| seeds 1509, 1723 | A router that stepped forward found all its links silent. | A gap in its own polling is not silence. |
| seeds 202, 2148 | The judge took its due times from a source that was far out. | Such a source sets only its own deadlines. |
| seed 3285 | A leader that had started behind a queue had a slow clock, and accepted a cancel too late. | A cancel must be in time by the leader's clock bound too. |
| seed 1074695 | A source stepped 0.55 s back while both its routers were down. Its wait to be root ran out meanwhile, so it founded an era as soon as one returned, and its sound neighbour jumped there for 64 ms, until the rest of the plant was heard. | A clock that distrusts itself starts that wait when it is back in touch. If the rest is still out of reach then, the stepped clock can still be the root. |
| a step back in a replica | A stamp from before the step opened the new measurement, whose first block then lasted as long as the step. | Stamps from the future are dropped. |
| steps of an hour | Senders, outputs and repairs waited an hour for the clock to come back. | They start again. Outputs wait for the links after a leap of 3 s, which costs a stall that long about 0.5 s more. |
