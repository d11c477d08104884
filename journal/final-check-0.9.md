# The last independent check of 0.9.0

A model that wrote none of the product listed the manual's promises, and wrote `python3 -m tests.independent.outside` from the manual.
It checked a release candidate with the sources of 4b459b89. **It saw no wrong media and no lost change. It found three bugs, and left several features unchecked.**

## Method

The plant has 25 real processes and 43 destinations, with 32x18 pictures and mono sound. Three ffmpeg and three GStreamer processes play files in which
every picture and sample is numbered. Two feed sources, and four are connected by IS-05. Three operators, six NMOS controllers and three bookers work throughout.
A run has 16 faults in about 105 s, one at a time: replicas, routers and nodes are killed or paused, a node loses its control links, and senders restart.
Each run had four CPUs of a host whose load average was 45 to 76. The check caught each of six forged records.

## Finds

| What happens | Trigger | With it | Without it |
|---|---|---|---|
| A destination gets 200, plays about three frames of a foreign stream, and is then black for three or four. There is no fault. Since fixed. | IS-05 connects it within about 30 ms of the node's last other receiver being taken off that stream. | 5 of 14 | 0 of 5, a second later |
| A booking cuts 4.7 s after its feed is back, where the manual says as soon as it can. One booking of 4 s was missed. | The feed stops 0.5 s before the start, and is back 1.5 s after it. | 6.2 s late | 1.9 s late, if it stops 3.5 s before |
| The as-run log dates a cut that aired by its node's restart, 41 to 47 frames later, as `resumed`. Its reason says that the node cannot tell. | The node is killed within 0.15 s of the cut, on a busy host. | 2 of the 4 that aired | 0 of 5, from 0.2 s |

The first is fixed. The activation allowed no time to join, since the spare was playing. The node closed the spare when its last receiver cut away, opened it afresh
when the take arrived, and the forced take cut to an empty buffer. Now the node keeps the stream until the take arrives, or allows the time if it has just left it.
The same trials then gave 0 of 14, and `nmos_node.HandedSpare` forces the race. Listening on for a while after every last receiver was not tried:
a unicast port's next sender could then pass for a restart of the last.

The second is fixed. A start that had failed rested for 5 s, whatever the cause. If its source was absent it now only waits for that, and is judged every 200 ms.
The same steps then cut 1.8 s late, in one run, and `LateFeed` has nine times of return.

The third is fixed where the journal has the cut. It had said only that a take had aired, and now keeps a digest of the frame and the flows too. The same trials then gave 0 of 7.
At first the restarted node reported such a take as `cut`. That put back an all-or-nothing cue that had aired (`WholeCueInPowerCut`), so it still says `resumed`, and the leader settles it as `cut`.
[Some cuts are still dated by the restart](../docs/known-issues.md#wrong-answers).

Also, the as-run line of a good IS-05 connection to an idle spare gave the reason that the spare's video and audio were absent. That is fixed too:
nobody listens to an idle spare, so the registry no longer warns of its absence to an IS-05 activation.

## Promises

The cases are those of seeds 3 and 4, which had 2,324 salvos, 1,051 IS-05 requests and 90 bookings. Even seeds ran with `--pick-frames`.

| Promise | Statement | Cases | Broken |
|---|---|---|---|
| P1 | A salvo's answer, or a booking, outlasts every crash. | 2,414 | 0 |
| P2, picked frames | Each frame of a switched output is of the take on record. | 213,222 | 0 |
| P2 | Both levels are of one source. | 305,478 | 0 |
| Foreign streams | A level is its sender's, bit for bit. | 335,754 | 0 |
| P3 | Foreign sound is within a sample of its picture, or 3 ms by reports, and says `assumed`. | 165,031 | 0 |
| P4 | `live` was output within 3 s; a dead node's outputs are `stale` by 12 s. | 61,023; 108 | 0 |
| P5 | A rejected take stays so; a node that is cut off refuses IS-05. | 323; 4 | 0 |
| P5 | No frame is lost while its own node and source are well. | 264,173 | 0 |
| P6 | A router's loss costs no frame. | 35,297 | 0 |
| IS-05 | What was answered plays, and nothing else. | 34,320 | 0 |
| Fallbacks | No more than three pictures are lost in a row; the one named plays, and only for a failed route. | 39,158; 3,483 | 0 |
| Bookings | With no fault near, one starts and ends on its frames. | 66 | 0 |
| Twins | They play the same; merged, they lose no frame. | 26,464; 20,108 | 0 |
| As-run log | It has each cut and fallback on its frame. | 8,131 | 1, the third find |

## The worse runs

- The first run with faults gave no result, since its ring reader fell behind.
- Seeds 1 and 2 broke no statement about what played. They lost 442 and 172 frames that no injected fault explains, merged twins lost 103 and 16, and a fallback played for 448 frames unprovoked.
  Four of those frames were the first find. The rest were not traced one by one: they came in a few bursts, two of which struck both plants at once, so the host is the likely cause. Six as-run lines were the third find.
- After those, the senders were given real-time priority, as the plant has. The statements about lost frames, and the third find, became timing, which fails a run only with `--strict`.
- `python3 -m tests.independent --seconds 70 --seed 9052` broke nothing that must always hold. In timing, it missed P6 in 47 of 74,579 cases (those that it listed were mutes of two-clock levels), and 4 of 1,418 cancels at short notice.
  Neither was traced. Its reader fell behind 19,434 times, and five statements had no case: `degraded`, three on `protection`, and a replaced replica's vote.

## Not checked

- **Users:** limits, expiry and revocation. **Regions:** switching while cut off, and a salvo across them. **Venues:** joining, the loss of a line, and revocation.
- Gateways, panels, compressed pictures, channel maps, content alarms, a booking's capacity, scheduled IS-05 activations, and RTP outputs, those of twins included.
- Foreign senders with drift, steps or two legs, and foreign streams beside clock faults or lossy links.
- The brief's sizes and speeds.

## The rest of the check

Two more models that wrote none of the product ran these. The first three rows are of the same release candidate, and the rest of 036265d2.

| Check | Result |
|---|---|
| Stored data | All 21 kept folders, of formats 1 to 6, opened whole. |
| AMWA's six suites | No failure, with 57, 74, 61, 56, 31 and 41 passes, and the two warnings that the manual gives. |
| 332 scripts of earlier finds, on a crowded host | 314 held. Two showed known issues, and two showed only until they were run again. Thirteen could not run, of which one later held and one showed a known issue. One did not finish. |
| `scripts/run` and the README's commands, from a fresh clone | They worked. |
| The package, unpacked, on `three-rooms` | All 20 salvos of 500 routes cut on their named frame. One run had 91 marked frames, on a busy host. The judge's run was inconclusive, with 23 frames unchecked. |
| Some 12,400 fresh seeds | 21 failed. One refused a take for a link that was not full, and one is [a false record after old disks](../docs/known-issues.md#wrong-answers). The rest lost or muted frames, or kept one plane. |
| 6,000 more, with the last fixes | 10 failed. Two were answers that may be wrong, and are known issues. |
