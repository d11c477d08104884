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

- The rows of [the known issues](../docs/known-issues.md), and [what came of scale](twins-at-scale.md).
- Each twin's levels are proven aligned only among themselves, so a receiver could join one's picture to the other's sound.
- `fabric check`, `drain`, `why`, automatic link offsets and a forced recovery look only at `node`.
- Flows do not yet leave a slow router.

## An independent check

A model that wrote none of this tested a release build from about c678e246, on real processes on one host. The plant had three replicas, two planes, three twinned outputs (80, 120 and 400 ms) and three lone ones, at 50 frames/s.
Two or three plants shared four CPUs. Four clients sent overlapping takes, salvos, cues, cancels, locks and resends. Both rings and both legs of RTP were compared with the look-ups, the status and the as-run log.

| Faults, of 20 ms to 2 s | Seconds; cuts | Result |
|---|---|---|
| none | 20; 784 | both twins withheld one frame |
| one twin stalled | 20; 719 | the other withheld one frame of two outputs |
| one twin stalled, killed or cut off | 45; 1,527 | the legs differed 7 times, for up to 17 frames; the five that were read began at a cut-off |
| both stalled, killed or cut off | 45; 1,590 | the legs differed twice, on waking |
| leaders and single twins, with `pick_frames`, twice | 90; 3,168 | nothing wrong |

The first two runs' locks were malformed, and so refused. No status was falsely `live`, no accepted take was lost, no resend cut twice and no take passed a lock.
Locks by IS-05, a change of link offset with one twin stalled, adding a twin by `apply`, and a hand-over all worked. A fallback is refused clearly. A survivor plays on when the registry then loses its quorum.

Each of these was then shown alone, and did not show without its trigger. The causes are guesses from the code.

| Steps | Seen | Likely cause |
|---|---|---|
| Cut one twin's control, take, then kill two replicas. | It sent the old source again, for the 155 frames left in the run. | It stops giving way when the other's lease ends. |
| Cut both links of one twin, and take at once. | 18 frames of the old source, at 400 ms. | It doubts only takes that it has heard of. |
| Stop both for 1 s, over three takes. | In 4 rounds of 8, one sent 7 to 11 old frames after the look-up's frame. | One fires the overdue take, and the other misses it. |
| Stop one for 2 s, into `rtpjitterbuffer latency=50`. | 2 or 3 torn pictures and old sound, in 3 runs of 3. | Its queued packets leave 2 s late. |
| Cut one twin's control, and cancel a cue 0.4 s ahead. | 200, never `unconfirmed` or `fired`, but it aired 3 frames. | One twin's word confirms. |
| Stall the sources for 100 ms during a take, at 400 ms. | Neither sent 28 frames in 10 takes, with no as-run line. A lone output lost none. | `may_miss_pick` holds for both. |
| Cut both links of a twin that hosts the source. | Nobody sent 550 frames of 580, against P5. | It believes the other's last link state. |
| Kill a cue's source 130 ms ahead. | Both cut to nothing and stayed there. A lone output kept its source. | Each counts on the other. |
| Receive one port with ffmpeg. | Half to four fifths of the sound packets played twice. Pictures were whole through every stall and kill. | It drops only numbers below its last. |
| Receive one port with `sdpdemux`. | It lost 2.3 s when the twin that it followed stopped. | It takes the other for an SSRC collision. |

Foreign streams, multicast and lost disks were not tried. [The twins' word](twins-word.md) mends the first six.
