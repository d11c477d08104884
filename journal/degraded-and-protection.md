# Status that showed green and should not have

**Problem.** A report carried each destination's latest frame, and whether each plane had delivered anything in the last 100 ms. Both
are samples, and a sample of a fault that comes and goes is mostly good. A failed take left only an `alarm` beside `live`, which
`status --check` did not read.

## Degraded

On real processes, with a source's audio taken away for 30 ms in every 270 ms (62 of 250 frames marked), 40 reads gave:

| | `live` | `marked` | `degraded` |
|---|---|---|---|
| 8404864 | 29 | 11 | |
| now | 2, at the start | 0 | 38 |

| Option | Outcome |
|---|---|
| any lost frame in the last 3 s | Not built. A source that has come back, and every start, would read as a fault for 3 s more. "Keeps losing" means more than once. |
| a share of frames, such as 1% | Not built. One outage of a second is 10% of 10 s, and it is over; one frame a second is 2%, and a viewer sees each. |
| two separate runs and three frames in 10 s, until 4 s are clean | Chosen. The window is longer than the recovery so that a second's outage in every four stays `degraded`, and yet status is `live` within the 5 s that the judge allows. |

The node counts, since only it sees every frame. A clean frame pays three comparisons. Skipped frames and those written over 20 ms late
count too: a node that is paused for 70 ms twice a second marks nothing. The judge's 5 ms would have made every busy host
`degraded` for frames that a ring's reader still gets in order. A take does not clear the count, because the cause may be the
destination's own link. `degraded` goes before `marked` unless the present run is over 500 ms, or the word would flicker with the sample.

## Protection

A plane's loss is a jump in the packet numbers that it delivers. The path of a healthy packet gains one comparison with a number
that it already wrote. The first version (b4b2f34) charged every gap that was still open when overdue, for 3 s. It was wrong three ways:

| Found by | What was wrong | Now |
|---|---|---|
| `router-loss` | An outage that had ended counted as loss, so `both` came back over 3 s after the router. | It takes two losses within 10 s. |
| `maintenance`, `replant-moves-flows` | Moving a join lost nothing and was charged. I guessed that its backfill came too late, and moved the deadline from overdue to past use. That changed nothing: the backfill comes *before* the live packet that shows the gap. | Backfill ahead of live packets is remembered. |
| reading | After 1, 4, 2, packet 3 looked like the next in order, and never closed its gap. | A packet that fills a gap does not move the plane's place. |

`clock-steps` then found that a clock which had been an hour ahead left an hour's gap that was never past use. Every later packet "filled" it,
and protection never came back. Numbers from the future are now forgotten.

A gap counts only if the feed got one of its packets some other way. Otherwise a source's silence would be held against both planes.

A plane that is merely late loses nothing, and 100 ms of grace had hidden a delay of 60 ms at a link offset of 40. Each report now
compares the plane's lag with the destination's link offset. It takes the lesser of two looks, 200 ms apart. That was not measured on real
processes: ticks are chosen to fill the link offset, so one late wake-up would have shown `single` on every route through a router.

Two lossy planes give `none` though the output is `live`, since neither would carry it alone.

The legs of a foreign stream are seen only at its source's node. Its report names the flows that lack one, and a replica lowers the
protection of whatever plays them. A flag in each packet would have needed no registry, but status needs the registry anyway.

Loss was at first kept by flow alone, and the independent check saw `both` for one report after a cut, on a plane that had been losing 40% for 2 s.
A node cannot tell which link loses, so a flow in its first 3 s now bears the doubt of every other on its plane. That understates
protection for so long after a take, while some other path of the plane is lossy.

**Left.** Loss rarer than once in 3 s shows
only part of the time; `fabric_packets_lost_red` and `_blue` count all of it. A plane that is late only now and then is seen only
when two looks running catch it.

## Failed

The timeline already stored that a take had failed. An acknowledgement is one more verb in the log, so it has an id, a name in the
history, and survives what a lock does. `stale` still goes first, since a dead node must show within 12 s.

## IS-04

Each replica could hide a silent node by its own evidence, with no entry. But paging relies on every replica giving the same stamps,
and a node that comes back must be news to a client that asks for what changed. So the leader logs the absence and the return, after
the same 4 s that make a process `stale`. On real processes a killed node went 3.7 s later; 8404864 still listed it when the trial ended at 13 s.
