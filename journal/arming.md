# Arming a salvo where the forecast is in doubt

## Problem

The leader named a frame before any node had the media. On 27 virtual machines 6% to 24% of big salvos missed it. In simulation, 24 of 96 missed with 1% loss on one long link, and
stalling nodes split 19 salvos in 80 s. [An earlier trial](margins.md#name-at-once-or-when-the-nodes-are-ready) had found that waiting for the nodes costs a calm salvo 11 ms.

## Where the wait goes

| Option | Verdict |
|---|---|
| Log the salvo with no frame, and name it in a second entry | Not built. A cut needs a committed entry that names its frame, so the first commit hides nothing. It would add a state to every stored take. |
| Name a forecast frame, and fire only if all are ready | Not built. It prevents splits, but every wrong forecast still fails. |
| **Wait in the leader's queue, before the log** | The queue already keeps order, cancels, resends and failover right. It costs a second planning. |

## The three designs

`experiments/arming` has the other two. Each cell is big salvos failed of about 100, then the median and p99 of the rest in ms, on one seed of 80 s in simulation. Links are measured, and nodes repair and wait after a stall, in every column but the first, which is another seed.

| Weather | Before | Always forecast | Always armed | The mix |
|---|---|---|---|---|
| `slow-room` | 6; 112, 167 | 0; 106, 139 | 0; 175, 259 | 0; 107, 189 |
| `slow-venues` | 4; 239, 563 | 4; 241, 249 | 0; 261, 446 | 0; 258, 444 |
| `lossy-planes` | 3; 63, 89 | 0, but 2 small ones split; 40, 50 | 0; 47, 61 | 0; 47, 60 |
| `lossy-long-link` | 24; 81, 103 | 0; 85, 102 | 0; 84, 126 | 0; 84, 126 |
| `stalling-nodes` | 9; 51, 248 | 6; 45, 101 | 4; 45, 224 | 4; 45, 224 |

So most of the gain on lossy links is the nodes' and the mesh's. Arming by itself removed the misses of slow venues, the last splits, and a third of the failures under stalls. It is dear where a node is far from the leader, whose way it crosses three times.
Nothing helps a node that begins a long stall after it has said that it is ready.

On four fresh seeds the mix then gave these. The last change came after them, and took the worst salvo of the short `slow-room` test from 292 to 232 ms.

| Weather | Failed | p99 of the rest, by seed |
|---|---|---|
| `slow-room` | 0 of 398 | 192 to 258, against a limit of 220 |
| `slow-venues` | 2 of 400 | 303 to 318 |
| `lossy-planes`, one seed | 1 of 100 | 63 |
| `lossy-long-link` | 0 of 390 | 112 to 116 |
| `stalling-nodes` | 5 of 398, none split | 223 to 249 |

## Pooled over five fresh seeds

At 43c3e389, in simulation, with seeds 710001 to 710005 of 80 s each, and the first alone for the calm row. Times are of big salvos, in ms, and a failed one counts as infinite.

| Weather | Failed | Split | Median | p99 | Limits | Singles in the room: median, p99 |
|---|---|---|---|---|---|---|
| calm | 0 of 100 | 0 | 39 | 49 | | 19.7, 30 |
| `slow-room` | 0 of 498 | 0 | 119 | 200 | 1% failed, p99 220 | 72.7, 138 |
| `slow-venues` | 3 of 497 | 0 | 251 | 314 | 1%, 400, and singles in the room as when calm | 20.4, **231** |
| `lossy-planes` | 0 of 497 | 0 | 48 | 63 | 1%, 150 | 21.3, 35 |
| `lossy-long-link` | 0 of 487 | 0 | 28 | 112 | 1%, 300 | 19.6, 99 |
| `stalling-nodes` | 12 of 496 | 0 | 51 | 210, of the rest | 1 split, 8% failed; of the rest, median 60 and p99 300 | 22.9, 59 |

The salvos meet every limit, though 500 are too few for a firm p99. Under `slow-venues`, singles in the room match a calm day only at the median.
Two of its five runs also broke P6, with 30 and 419 [frames lost](late-is-not-lost.md#links-that-grow-waiting-was-wrongly-blamed). The judge found nothing else in any run.

### What the slow singles wait for

In 40 s of `slow-venues`, one of 196 singles in the room failed as the links grew, and 14 took over 40 ms. Each of those was for a destination that an earlier salvo was still fetching for, from a slow venue. Each was answered within 3 ms of that salvo, and cut on its frame.
A big salvo takes 200 of 900 destinations and waits for 230 ms of every 800, so about 6% of singles must meet one.

Such a single could be quick only by cutting first, so that the salvo's route never played. That was not built. The salvo is in no log yet, so a new leader would put it back on top, unless the single's entry named it.
And the order of requests for one destination is a promise, on which undo and `require: all` rest.

## Wrong guesses

- **That arming would cure virtual machines.** Under recorded traces (`virtual-machines-small`, six seeds, 598 salvos) the mix failed 14, and always arming failed 20. A host's network stands still while its processes are on time. An armed entry has
  no fetch to hide behind, so it was the entry that missed. A margin from the held-up round trips of reports took the mix to 3, and the forecast alone to 2. It costs about 25 ms at the median. Its factor of two and its cap of 40 ms were the first values tried.
- **That a second check could only help.** It refused a salvo whose node had just woken, and one whose source had dropped out while it waited. The first verdict on a source and a path now stands. An armed undo also took its own hold for another salvo's.
- **That allowances add up harmlessly.** In the second after a room moved 30 ms away, its round trips, its links and the margins each allowed for that, and a salvo took 292 ms.
- **That a salvo behind another could start afresh.** It had its media, but its new hints ruled out any frame before a whole fetch more. That is the 444 ms above, since mended.

## Two things that were looked for

**A calm day seemed 4 ms slower than 0.6.0** on real processes, before any of this. In 16 s of simulated `match-day` both give salvos a median of 34.6 ms and a worst of 46.0, and single takes a p99 of 37.5. The rules for naming had not changed. So if it is real, it is computing time that the simulator does not model.

**`unfounded_refusal` under heavy weather.** With every process stalled for 40% of the time, for up to 2 s, each of four runs had it. All 40 listed charges were for "no path carries". Such stalls outlast a link's timeout of 160 to 640 ms, and the judge is not told of weather.
So the leader probably says what it knows, but it refuses a take that would have cut a moment later. It now [waits 0.5 s](bugs/requests-that-wait.md#a-path-that-has-only-just-gone-down).

## Other salvos

An undo, or one route that requires all, is armed only in doubt. Where a salvo can be neither open nor armed, a fetch over a lossy link is given time for four tries at a lost packet, up to the link offset.
For a long fetch or a big salvo of any kind, the routers on the way are told to join at once too, which is a *head start*.
