# Choosing a link offset, and changing it on air

Users had to guess a link offset. Admission said only whether media could arrive, and nothing about repairing loss. Changing the guess replaced
the destination, so its output had to be unrouted first.

## The advice

One class, `OffsetNeeds`, serves `check`, status, `why` and `auto`. It models repair as nodes do it: a gap shows with the next slot, the node asks
again before the answer is due, and the process before the lossy link answers. It allows enough asks to lose one frame an hour.

`bench/link_offsets.py` draws a link of 1 to 80 ms, stated or not, with 0.1% to 5% loss and sometimes bursts or jitter. It reads the advice after 120 s.
Then, with other luck, it plays four routes on one plane for 450 s under the judge, and bisects for the least clean offset. All of it is simulated.

| Seeds | Clean at the advice | Advice over the least: lowest, median, highest |
|---|---|---|
| 1 to 18 | 18 of 18 | 1.05, 1.5, 3.5 |
| 101 to 130 | 29 of 30 | 0.73, 1.4, 2.4 |

Seed 124 lost 20 frames in 90,000. Its link lost 4.4% in bursts of 8 ms, which were measured as single losses. With only 30 s of measuring, two
of twelve links, with a burst about every 10 s, showed no loss at all. The highest ratios are mostly on short links, where they come to 20 to 100 ms.

The first survey of a reach walked every flow's path to every node. That made `check` of ten Larkspurs take 37 s in place of 2.2. Like flows differ
only in which equal path they take, so it now tries the slowest and the lossiest, and takes 2.1 s for the same figures.

The first `auto` allowed nothing for stalls, and would have settled a few milliseconds above the transit on any host. Stalls that processes report now count.

## Changing it

These options were compared by reasoning, and only the last of each pair was built.

| Option | Why not, or why |
|---|---|
| step on the named frame | A rise leaves a hole in the output. A fall must drop frames, and makes due times go back, which takes, locks and the record all assume that they never do. |
| slew by a sixteenth of a frame each frame | Nothing is lost, and time maps to frames in order. ST 2110-21's bucket drains a tenth fast, so a sixteenth fits inside it. |

| Option | Why not, or why |
|---|---|
| a new kind of log entry | Routers' backlogs, clocks and admission also go by the offset, so each would need a second way to learn of it. |
| an edition | It is already stored, judged against routes and takes, kept on each host and offered to whoever missed it. Its cost is why `auto` moves seldom, and all its destinations at once. |

The edition keeps every change, so the as-run log gives old frames their true times. Nothing prunes that list short of a restart with another file.

A scheduled take could keep its frame or its instant. Keeping the frame would let a cue that is asked for later, for a later instant, cut before it. So it keeps its instant.

## What went wrong

- A node knew a take by its first frame. One that had cut while cut off took the moved take for a new one, cut again, and the record gave the second frame.
- A successor knew its predecessor's edition by the file's digest, which such an edition leaves alone. 4 of 1,500 seeds of `offset-changes` found it.

A node that is given the moved takes, but cannot take up the edition, cuts them early or late by the change. No test draws that.

## The rules in detail

An `"auto"` offset is what the most demanding source needs, of all that fit the destination and have a path to it, with a tenth or 10 ms more, rounded up to 5 ms.
It rises once more has been needed for 2 s, and falls once a quarter less would have done for 10 minutes.
