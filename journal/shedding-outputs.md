# Past capacity: shedding whole outputs

## Problem

Past what its CPUs can carry on one plane, a plant did not slow down. Every frame was a little late, so none was clean. Each lost frame then made a run to report to three replicas,
which took about 30% of a collapsed 0.8.0's CPU time. And on 44 machines one starved machine made the rest [send and wake more](where-the-time-goes.md#what-to-do-first).

## Result

`python3 bench/overload.py 70 105 140 200 --seconds 10 --limit 55`: match day on half of Larkspur, scaled to each load, with its judge on six virtual CPUs (AMD EPYC).
The builds ran in turn, three times. Figures are thousands of clean frames a second, in the order run. The host withheld 16, 2 and 2 CPU seconds from the runs before, and under 1 from those after.

| Load | Offered | Before (d679f30e) | After | Singles failed or refused, before; after |
|---|---|---|---|---|
| 70 | 158 | 157, 156, 156 | 157, 157, 157 | 4, 9, 15; 0, 2, 1 of 177 |
| 105 | 236 | 117, 236, 234 | 234, 236, 236 | 237, 66, 136; 13, 2, 0 of 262 |
| 140 | 315 | 236, 143, 110 | 253, 289, 292 | 297, 315, 346; 78, 167, 36 of 355 |
| 200 | 450 | unfinished, 139, 94 | 204, 183, 259 | unfinished, 474, 474; 341, 431, 349 of 485 |

No load was 99.99% clean, so capacity is not pinned down. Taking 105, which played 99.2% to 99.9%, a third more load gives 107% to 124% of its frames, and 1.9 times gives 78% to 110%.
The outputs that play are not quite clean: 0.3% to 4.4% of all frames were lost besides those shed. One run had two refusals that the judge called unfounded, which were not traced.

An earlier version ran on a slower machine, whose capacity was under 90.

| Load | 90 | 130 | 170 | 220 | 280 |
|---|---|---|---|---|---|
| before; 1, 62 and 384 CPU seconds withheld | 184, 196, 12 | 36, 13, 3 | 23, then unfinished | not read | not read |
| after; 3 withheld | 195 | 207 | 188 | 181 | 128 |
| after; 97 withheld | 133 | 58 | 32 | 13 | 12 |

Its third run ended early with no report, and its output was not kept. The last row shed up to 90% and still skipped frames. We put that down to single pauses, each of which then counted as pressure,
and to a bug by which quick relapses lengthened no wait. Both are changed, but **no run since has had so much withheld.**

## What each change gains alone

Simulated, so exact for one seed. Each drill in `tests/drills` is run with the one defence taken out.

| Change | Drill | Without | With |
|---|---|---|---|
| shedding | `shed-in-order`: clean frames in a squeeze of 9 s | 12% | 33%, with transmission `live` |
| a summary of losses | `losses-cost-little`: nodes' bytes a second | 242,000 | 69,000 |
| no hurry for a starved node's slack | `starved-machine-stays-small`: sends; wake-ups a second (calm: 19,400; 17,700) | 41,400; 28,900 | 20,600; 18,300 |
| the same, with a venue starved | | 68,100; 55,500 | 56,500; 50,700 |
| routers drop what is past use | six routers on 2% or 2.8% of a CPU: cores; clean | 0.202, 0.199; 49.9%, 50.5% | 0.180, 0.189; 50.6%, 50.3% |
| the forecast | `salvo-past-the-cpus` | 3% to 7% of frames lost, on 0.14 to 0.2 CPUs | refused, and none lost |

The slower rescheduling and the rest between reports were not measured alone.

## Decisions

**A node decides by itself,** from its own lost frames and its host's share. The registry is the first thing that an overload starves.
[The earlier trial](full-host.md#below-one-plane) gave up sources and gained nothing. We think that is because each output then waited for its media, was tried again and was reported.
A shed output holds no flow, waits for nothing, is one run in the log, and after twelve frames costs only its header.

**Order between nodes comes from time.** Flooding each node's lowest priority with the link states would be exact, but a dead node's word would have to expire.
A node under pressure sheds a whole priority in 2 s, so one that has been pressed for 2 s knows that its neighbours have. The price is 2 s of lost frames for each lower priority, if it is starved alone.

**A take to a shed output cuts without media.** To let it miss would split its salvo and feed the rescheduler. New ones are refused, since they would cut to black.

**The summary is a run that stays open.** Holding back `told_through` would have made the node `unheard`. An open run never calls a lost frame clear, and the runs that follow give the same lines as a calm node's.
Ended runs are numbered in the node's `OutageJournal`, which each replica reads from its own place. The numbers are [on the wire and on disk](nodes-journal.md).

**The feedback between machines was the hurry.** A starved machine's links measure longer, so its routes lost slack and were hurried, which woke every process back to each source.
And each new measurement anywhere made every hurry fresh, which is answered at once along its path. Where slots would miss the frame the hurry stays, which is why a starved venue still triples the sends.
This was reproduced in simulation, and not run again on separate machines. The extra requests for lost packets were not traced.

**The forecast is a ratio,** since the plant file does not say how fast a host is. Counting new media once forecast 115% for a salvo that needed far more, so it counts twice, for its backfill.
Hints are withheld too: with them, a refused salvo still cost 1,640 frames. It is coarse. All 4,500 routes of half Larkspur, on eight real CPUs, failed in three runs of three
(before: two of three), and cost 0.1% to 1.1% of the run's frames, so it seems that they were not refused. Neither build sank. 9,000 routes were not run.

**A refusal must be cheap too.** The forecast's sentence went into the log once for each route, and the replicas took that in on the host that had no time to spare.
Now only the salvo has the sentence, and each route names the process. The nodes' journal was suspected first, but it had only changed which seeds fail.

| `salvo-past-the-cpus`, seeds 1 to 60 | Seeds with late frames |
|---|---|
| before the nodes' journal | 19 |
| with it | 20 |
| a mark in the codec for "as the salvo's reason", which would change the stored format | 7 |
| **a short reason for each route** | the same 7 |

On those seven, the three replicas send each other 9 to 13 kB within 70 ms, about 3 s after the start. By their timing and shape these are the as-run log's pages (`GapFiller`), but they were not decoded.
Giving each replica its own turn to ask was not tried.

## What is left

- A node does not shed for a saturated router or source on another host.
- A successor in a hand-over starts with nothing shed.
- The time to be clean after a squeeze is tested only in `Triage`'s model.
