# Tracing `lost_change` on overloaded plants

**Problem.** The judge had reported `lost_change` on overloaded hosts several times, last in a run of `many-nodes` that was 54% clean. No record was kept,
so nobody could say whether the product had lost an acknowledged take. That run cannot be traced now. A model provoked the charge afresh, and traced each one.

## Keeping the record

| Option | Why, or why not |
|---|---|
| Ask for `--keep` and the debug trace | That was the rule, and nobody knows beforehand which run will fail. |
| Keep every reply in memory, and write them on failure | Lists of destinations alone come to megabytes a second. |
| **Write requests as they come, and keep the folder if the drill fails** | Chosen. Lists are left out, and what they said of an accused destination is written at the end. |

A simulation keeps nothing, since its seed repeats it.

## Provoking it

Simulation did best. An earlier try had eleven runs, and found none. This one drew `drills/plants/small.toml` with 5 to 40 changes a second and one to three
weathers, on all processes or on one role: stalls for 20% to 80% of the time, of up to 1.5 s, or 0.02 to 0.3 CPUs. Some lasted past the traffic. A seed takes a quarter of a second.

| Programs | Runs | With `lost_change` |
|---|---|---|
| 0.6.0, simulated | 599 | 5 |
| 0.7.0 with the old judge, simulated | 1,199 | 12 |
| 0.7.0 with all but the last change to the judge, simulated | 3,000 | 1, which is now `still_waiting`: the take cut just after its last lookup |
| 0.6.0, real | 19 | 1, with three charges |
| 0.7.0 with the old judge, real | 8 | 0 |
| 0.7.0 with the new judge, real | 10 | 0; three had `still_waiting`, and one `replaced_late` |

On real processes the plant was `many-nodes-quarter` on three to six CPUs, at 150 or 600 changes a second. In most runs a real-time thread took 15% to 45% of each CPU,
as a hypervisor would. Too few CPUs from the start was a poor way: the plant never went live, and such runs never showed the charge. The whole of `many-nodes` gave no report on six CPUs.

## What the records showed

Two checks settle a charge. A simulated run is repeated with a quiet time of 20 s or more. A real plant is started again on its kept disks, and asked.
**No take was lost.** Of the simulated runs with the old judge, a model read the records of six, and the rest lost the charge with the new lookups or a longer quiet time. Each charge was one of these.

| What happened | Shown by | The judge now |
|---|---|---|
| The take had cut, on a frame that the judge never asked for. It had stopped looking the take up, because a later one named the source that was still playing, and so seemed to have replaced it. That one was unanswered, or went on to fail. | A run that was 55% clean. The last lookup was at 8.2 s, and the take cut at 8.46 s. | keeps asking until the later take is seen to cut, or is on record as cut. This was a false charge, and is gone. |
| The take was still waiting when the run ended, behind later takes or a stopped node. The judge allowed for that only if the plant had filled its own CPUs, which a plant whose host takes them away never does. | All five runs of 0.6.0 had no such charge with a longer quiet time: each take cut or failed. Of the three in the real run, the stored log had two as failed, and the third had a new frame and played. | says `still_waiting`, also after a stall of the host or a frame lost at that output. |
| The take waited over 2 s for media that did not come, and a later take then cut first, as the record said. | Six of 3,000 runs, all with starved routers or nodes. | says `replaced_late`, on the same evidence. |

`replaced_late` came again in one of 300 later simulations. That take was shown as `accepted` and late until a later one cut, and then as replaced. Its source was never output, so every answer was true.

The last two still fail the drill. A take that is on record as cut, and was not output, is `lost_change` however overloaded the plant.

The same stale lookups gave `rejected_fired`, where a rejected salvo had asked for the same source, and `false_history`, since the history is read last. In the real run the stored log
named that very frame for an accepted take. Those are now `unasked`, which fails the drill too.

## Wrong guesses, and what is left

- The first fix passed over only unanswered takes. One seed in 1,200 then showed an accepted one that later failed doing the same.
- By reading, an answer that has aged out of the history counts as a lookup, though it has no routes. That could give the charge in a run of over 10,000 routes. No record shows it, so the rule stands.
- Takes that queue at one starved output fail from the last to the first, so the first can stay `accepted` for over 9 s. The answer is true, but slow.
- Under such weather the judge reports `unfounded_refusal` in three runs of ten, as for "no contact with its node". It is not told of weather. Those were not traced.
