# Twins tell each other what they hold

[Later work](twins-at-scale.md) replaced the lease, the late cut and the steady words that are described here.

## The problem

A [twin](twins.md) whose control was held up while its media flowed sent the old source past a cut, until its lease ended. It also fired takes while it was silent, so the history had cuts that no receiver saw.
A lease says whether a node could hear of a take, and not whether it has.

## The options

| Option | Verdict |
|---|---|
| **Each tells the other what it holds, by the media's links. The one that is behind sends only what the other sends** | Chosen. Nobody waits for an answer, and only one of the two can be behind. |
| The pick waits for both, or until the silent one's media must have run out | Not built. It costs a link offset whenever a twin stalls, which is what twins are for. |
| Each passes its timelines on to the other | Not built. The one behind could then cut too, and carry on if the other died. But a node's reports, promises and vouching all assume that a replica sent what it holds. It is the cure for `twin-survives-behind`. |

A word has, for each destination that has changed, the epoch and revision of its timeline, how many takes are sure to fire, a digest of the route, and the soonest next cut.
It goes as a parcel in both planes, and is repeated every 100 ms while the other is behind. It lapses after 350 ms, so that a survivor plays on. An empty word goes at least every 20 ms.
The lease decides only while no word comes. No design can tell a dead twin from one that no link reaches, so those two can still differ.

## What each step gained

Of the 300 seeds from 2,480,000,000,000, which were used to find the steps:

| Step | Seeds that fail |
|---|---|
| before | 28 |
| the one behind is silent | 22 |
| no take fires on a silent frame, a take that the other missed is missed, and a late take silences a twin only if the other is not heard | 10 |
| twins that start together both say so, whichever's line a replica keeps | 6 |
| a silent twin's frames count as lacking in the as-run log | 4 |
| a late twin reports the frame on which the other cut | 4; and 10 to 8 of the next 200 from 2,480,000,001,000 |

The 200 from 2,480,000,002,000 were run once, at the end: 21 failed before, and 7 after. Two of those lose frames, two have a false history or as-run line, and one each cuts late, starts on a stopped take, and lacks a cut that is on record. They are not traced.

`bench/redundancy.py slow-spells twins --seeds 4 5 --seconds 20`, simulated, before the last two steps:

| | Big salvos failed, of 79; median and p99, ms | Singles' | Clean frames | Trunk MB/s |
|---|---|---|---|---|
| before | 0; 60/96, 59/76 | 44/59, 45/62 | 99.9989%, 100% | 526, 523 |
| after | 0; 58/96, 59/74 | 44/59, 45/62 | 99.9889%, 100% | 527, 524 |

Seed 4 has 40 late frames for 4. That was not traced. The words' cost in CPU on real machines is not measured.

## Wrong guesses

- **That any word shows that a twin has been told all.** One that came back from a partition heard an empty word first, and sent an old source. Only the end of a round of repeats counts now.
- **That both twins gave way by their leases as the registry returned.** Both had heard of an old take too late, and each waited to learn what the other had done.
- **That a late twin can always take the other's frame for its cut.** If it left out takes between, it then gave a wrong source as what played before.
