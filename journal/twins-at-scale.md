# Twins at scale, and following the other

## The problem

All of Larkspur with twins [overloaded its replicas](where-the-time-goes-3.md#with-twins). A quarter of it with thin media, as real processes on eight CPUs, did too.
There 57% of frames were withheld by both twins, beginning before any fault. Three causes fed each other.

- **A twin fell silent on all its outputs** whenever its media was one slot late and the other had been quiet for 30 ms. Busy machines do both all the time.
- **Each silence was a run for each output,** and each replica made as-run items of it every time that it was told. A slow replica is told again in every report.
- **A twin that was behind went back to the old source** when the other's word lapsed, which a starved one's often does.

## The changes

| Change | Why |
|---|---|
| The media of the whole node must have stood still for 20 ms, or 5 ms near a cut | A twin that is cut off sees that as soon as it misses the other's word. |
| Twins speak only with news, while their media stands still, and every 100 ms | The steady words crossed five routers in each plane. |
| One twin's run waits 0.6 s for the other's account, and is then dropped | It is an outage only where there is none. |
| A word has the route, the cuts and the coming takes, and the twin that is behind follows it | It replaces the lease in the link states, and the guess that the other had cut. |
| A twin's run lists its gaps | Two runs can overlap with no frame lost by both. |

Passing whole timelines between twins was not built, since a node's promises assume that a replica sent what it holds.

## Figures

A quarter of Larkspur from `bench/hosts.py 0.25 --twins --control-only --link-offset 100ms`, simulated, one run each. The calm plant has four machines a room and one starved. The rough one has two a room, and two that lose 55% of their time.
The first three changes were made together, and so were the last two, so no one change's gain is known alone.

| | Calm: model's cores; trunk sends/s | Rough: cores; reports, kB/s | Rough: frames withheld by both; late; differing |
|---|---|---|---|
| no twins | 2.89; 34,600 | | |
| before | 4.17; 51,600 | 6.21; 1,027 | 687; 379; 0 |
| the first three | 3.74; 44,500 | 5.50; 557 | 0; 750; 0 |
| all | 3.70; 44,800 | 5.57; 924 | 0; 750; 1 |

On the eight CPUs the replicas' background threads fell from 9.8% of all samples to 2.8%. That plant was still short of CPU, and played 20% clean against 17%.

With 600 outputs on four real nodes, of which two lost 55% of their time, three runs played 97.6%, 100% and 99.9998% clean. In the first both of the room's routers stalled for 0.1 s, and an old source came back for a frame on some outputs. Without twins one run played 94.5% clean.

Of the 500 seeds from 2,480,000,006,000, which were run once at the end, 23 failed before and 12 after. The judge was changed in between: it asks of both twins before two of its charges, and excuses less of their differing.
Six of the 12 lost a few frames or muted them, one did not restore protection, four gave a wrong answer or record, and one was charged for the label of frames that neither twin sent.

## On 62 machines

One run had the five changes, but not the later mending of restarts and late entries. The hosts withheld about 15% of the CPU time, and the plant without twins played only 89.7% clean.
The replicas stayed up, but the routers were overloaded from the first second: 65% of frames were clean, on 78 cores. Both twins withheld 0.4% of the frames, and they differed on 795, where it had been about 10,000.
The judge charged `wrong_source` 1,215 times, which was not traced in that run. **So twins have yet to take a starved machine out of the tail at full size.**

## With thin media

A second run on the 62 machines had thin media, and lasted 60 s. The hosts withheld 16% of the CPU time. The judge of that build charged `wrong_source` on 108,275 of 27 million frames. Comparing the two twins' tapes sorted them.

| Whose fault | Count | Cause |
|---|---|---|
| the judge's, since mended | 928 of 936 charges, and 105,271 frames | It took a silent twin's return on its old source for a new cut. So it saw three cuts where the twins differed once, and counted the right source as wrong until the next take. |
| the product's | 8 charges on 2 outputs, and 3,004 frames | A twin that woke played an overtaken take for one frame. The other frames had the right source, and are counted as above. |
| the product's | 6 charges of `unnamed_cut`, on 3 outputs | In the two that were read, a marked twin cut on the named frame, and the one that was sending cut a frame later. |
| the product's | `twins_differ` on 1,079 frames | Of about 36,000 cuts, 700 differed for one to four frames. In 266 the twin that was behind had just been silent or stalled. In 434 it had been playing steadily. |

**So the twins did send wrong frames, but about a hundredth of those charged.** Two changes address the twin that wakes.

- **It hears the other before a cut,** after any gap of 25 ms. Media that moves again does not show that the words behind it have been read. This also stops a twin that was briefly cut off from airing a cancelled cue.
- **It reads for 2 ms before it writes,** after any stall of 3 ms. A lone node skips that to be on time, and always on a full host.

They were simulated on `tests/drills/plants/twin-machines.toml`, with 60 changes a second, for 20 s on each of seeds 1 to 8. That is 256,000 frames and about 2,990 single takes a cell, and the seeds were used to find the changes.
One twin and its routers stall for half of the time. In the second column the other's stall for a fifth, and the replicas for 30%. On real processes on one host, no cancelled cue aired in 24 tries. Neither change has been run on starved real machines.

| | One starved: frames differing | All starved: differing; late; withheld by both; singles failed |
|---|---|---|
| before | 12 | 1; 610; 0; 1 |
| hears the other | 6 | 0; 597; 119; 17 |
| reads first, but only after a stall of 10 ms | 9 | 2; 905; 0; 3 |
| both of those | 3 | 1; 937; 102; 16 |
| **both, after a stall of 3 ms** | 0 | 0; 1,020; 110; 15 |

On seeds 101 to 108, which were run once at the end, the first column fell from 7 to 1. With that twin's control also 60 ms slow, it fell only from 972 to 902.
Of the 500 seeds from 2,480,000,006,000, ten failed before and nine after. Two were mended, and one more now loses a frame that both twins withheld.

Waiting for the other on every output after a gap of 10 ms withheld 3,000 to 4,500 of 32,000 frames, and a twin whose control was slow still differed.

**The steady twin is not mended** (`KnownIssue.twins-race-at-a-cut`). It lacks both the take and the other's word, and cannot tell that from the other's death. The other cannot tell its silence from a death either.
A cure must have the cutting twin tell the other for as long as that one takes to notice a silence, about 50 ms with thin media, unless it answers. That slows every take beside a stalled twin, and was not built.

## Wrong guesses

- **That a twin which is cut off need be silent only for a link offset.** Backfill brought old frames before any word came. It is now silent whenever it has something to send.
- **That a twin which is behind by one entry must be silent at a cut.** That entry as a rule only records a pick which both hold.
- **That ranks show every lost word.** A cue fires with no change of rank, so a different route is now repeated too.
