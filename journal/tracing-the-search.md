# Tracing the search's charges on status and healing

`fabric-lab search --first 1799595580000000 --seeds 12000` failed on 97 seeds. This page has those charged with a false status, a plant that did not heal, or lost frames.
A seed is given by its last digits.

| Charge | Seeds | Cause | Who was wrong |
|---|---|---|---|
| `false_live` | 2590, 3939, 6856, 8002, 8939 | [An armed route was replaced by a take that was then stopped](bugs/armed-route-replaced-by-a-stopped-take.md). | The plant; fixed |
| `false_live` | 1684, 2471, 2927, 6737 | An open take was taken over across a change of leader, and its first answer did not say so. | The plant; see [picking](picking.md) |
| `false_history`, `wrong_undo` | 7385 | A take cut on its pick after it had been given its bound. The judge looked for what played before the bound. | The judge; fixed |
| `not_healed`, muted | 19, such as 994 | [The clocks' root stayed in the room](bugs/root-stays-beyond-unstated-links.md). | The plant; fixed |
| `not_healed`, `single` | 469, 5918, 10753 | A take or a lasting reroute had left one plane too slow for the link offset. | The judge; fixed |
| | 763 | The same, but the plane had 40 us to spare. A link's figure falls only once it is 0.5 ms too high, lest it be flooded again and again. | The plant, on the safe side; open |
| | 2731, 3079, 4369, 5461, 5749 | Jitter hid a change of path from one end of a link, alone or with a step, so that end doubts the link until `fabric measure`. | The plant, on the safe side; open |
| `lost_frames` | 5051, 10983 | One plane was over 40 ms late, and the other died as a cold take cut. The judge allows for that delay once, but the join meets it too. | The judge, by the times; open |
| `split`, across regions | 9000000500092 | A node was still starting on the salvo's frame, after a power cut, and its record said so. The check knew only of rescheduled routes. | The judge; fixed |

The rest were only sorted by their faults, and each resembles a [known issue](../docs/known-issues.md).
Two-clock audio was muted by hosts that stall (777, 3375, 10452), or by jitter on one plane (8461, 8995, 10411).
`both` came back late after a router was removed (4377), or after loss and a clock's step (6866).

**A wrong guess.** The routes that stayed `single` after 469's reroutes were first put down to their clocks' bounds, which were under 3 us.

## Fresh seeds

With these fixes and those of the picks, 3,000 seeds from 1799720000003000 had no false status and no muted route at the end. 18 failed:
9 for an outage that the as-run log lacked, 4 that stayed `single` after changes of path, 4 that lost up to five frames, and one on which `both` came back late.
Of 300 seeds with regions, from 9000000500000, only the one in the table failed.

## Five more wrong answers

These came from searches that began at 1799700000000000, 1799710000000000 and 1799800000000000. Each is kept as a drill.

| Charge | Seed | Cause | Who was wrong |
|---|---|---|---|
| `unfounded_refusal` | 1799710000004379 | An armed salvo waited for one that had passed it to be settled. That was held for a lock, which was queued behind the armed salvo. After 1.2 s a healthy node was blamed. | The plant. A queued lock no longer holds a salvo that its nodes report as over. |
| `not_linearizable` | 1799800000005560 | While a link offset grew, two house frames fell on one frame of the destination, where the later take wins. The judge ordered takes by the first link offset. | The judge |
| `unlogged_outage` | 1799800000005913 | The log had exactly the frames that were skipped, dated by the old link offset that their node still had. The judge dated them by the new one, and so put the last after the `clear` line. | The judge |
| `mislabelled` | 1799710000003335 | [The answer to a change of link offset was lost](bugs/judge-misses-a-change-of-offset.md). | The judge |
| `unfounded_refusal` | 1799700000000558 | Two disks were lost, and an unlock with them, while the node was cut off. P1 assumes one disk at most, and no replica could know. | The judge |

Letting the lock pass the armed salvo would also have ended the first one's wait, but would have changed the order of one user's requests.

Of the 8,000 seeds from 1799800000000000, six muted 3 to 14 frames of two-clock audio. In three of them one plane of a long link had just gained slight jitter, as in `drills.KnownIssue.seed-611000000159`,
and in the others that link had changed its delay. They were only sorted by their faults.
