# Twins

## The problem

On 44 machines, three of the 18 in the rooms made the tail of most salvos, and lost 80% to 91% of the frames ([the runs](where-the-time-goes-2.md#why-the-last-were-last)). An output lived and died with one node, which no protocol can cure.

## The design

| Option | Verdict |
|---|---|
| **One destination and one timeline, on two nodes** | Chosen. The log, locks and panels are unchanged. The registry merges two nodes' words in three places: `TakeReports`, `outweighs` and `TwinRuns`. |
| A hidden second destination | Not built. Every list would have to hide it, and each half could be given its own new frame. |
| A twin in doubt sends late, so that the other's packets win | Not built. Both are in doubt before every pick, and the new frame then queues behind the late one. A receiver that prefers one leg would ignore it. So a twin in doubt is silent. |
| A twin sends a frame only with the leader's word for it | Not built. It alone would rule out an old source, but a stalled leader would then stop the media. |

- **A twin cuts without its media.** That is safe only if the other has it, so a salvo with twins is always open or armed. A source that has brought nothing for 0.2 s is absent for both, and they miss as a lone node does.
- **Word of a lease goes in the link states,** so it reaches any node that media reaches. Silence without a lease alone would stop both twins whenever the registry lost its quorum.
- **A twin does not write further ahead.** A frame that is written 40 ms early is older than most takes.

## Figures

Simulated, by `bench/redundancy.py slow-spells alone twins pool --seeds 4 5 --seconds 20`. Each cell has both seeds, and 79 big salvos say little of a share of 1%. Times are the median and p99 of the takes that did not fail, in ms.

| | Big salvos failed, of 79; times | Singles' times; none failed | Clean frames | Trunk MB/s |
|---|---|---|---|---|
| alone | 1; 64/103, 66/102 | 37/56, 34/62 | 99.965%, 99.939% | 349 |
| twins | 0; 59/96, 59/74 | 44/61, 45/62 | 99.999%, 100% | 525 |
| a pool that knows the slow machines | 1; 62/100, 56/76 | 32/58, 36/57 | 100%, 99.989% | 396 |

**Single takes are 9 ms slower with twins,** since a lone node picks for itself and twins need the leader. Before a twin fell silent for overdue media, seed 4 had 8 frames on which they differed, and a failed salvo.

**Twins need the room.** With the drill's own 80 Mbit/s into each host, twins played 85% clean, and so did the pool. So every row has 160. On one host that was short of CPU, twins played 18% clean, and one of a pair often showed an old source.

## The pool

A pool that finds a slow machine and moves its outputs **is not built**. The last row is the best that one could do: the slow machines' outputs have twins on a spare from the start. There it is nearly as good as twins, for under a third of the added traffic.
But that drill has the same slow machine throughout. On the real machines the other fifteen lost 0.1% to 0.2% of all frames, ten times what is allowed, and a pool would not touch those. Nor can it hide a death, which takes a lease to see.
So twins are the recommended way. `twin` on only some destinations gives the pool's saving by hand.

## Wrong guesses

- **That the hold after a stall would keep a twin that wakes from sending the old source.** On a link offset of 500 ms it still had media, and GStreamer got one torn picture in most runs. It counted the stall as time spent waiting for the new source, and so took that for absent. Two likelier causes were fixed first, and were not it: a lease read by a clock not yet advanced, and links that were down.
- **That the quicker twin's distance would do for the pick.** The other had then written the frame, on a calm plant.
- **That one destination's overdue flows show a network that stands still.** A dead source node silenced both twins, so other flows are now asked too.
- **That twins lose their leases apart.** Both gave way to each other for a frame, so each now waits 50 ms.

## Left to do

- The five rows of [the known issues](../docs/known-issues.md). Seeds from 2,480,000,000,000 have twins, and about one in twelve fails by these.
- A run that one twin began while the other played is not logged if the other then dies, until its next reminder. Each twin's levels are proven aligned only among themselves, so a receiver could join one's picture to the other's sound.
- `fabric check`, `drain`, `why`, automatic link offsets and a forced recovery look only at `node`. ffmpeg was not tried as the receiver.
- Flows do not yet leave a slow router.
