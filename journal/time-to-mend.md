# Time to mend a fetch, in place of arming

Salvos missed their frames [when the leader was lost](bugs/new-leaders-hints-count-as-late.md) and [on lossy links](bugs/salvos-miss-on-lossy-links.md).
[The work that was set aside](set-aside-work.md) armed a salvo: the leader named no frame until the nodes had the media. The plan was to carry that over for both.

| Option | Verdict |
|---|---|
| Arm the salvo | Not carried over. The first bug had another cause. For the second, that work's own figures gave most of the gain to sending a flow's first packets several times, and to measuring each link's loss, on which arming rested too. Salvos that wait before the log had brought bugs of order with locks, cues and drains, one of which stayed open. |
| Send the first packets several times | Not carried over. Its takes were quicker, at a p99 of 112 ms against about 315 here, but it changes every router's forwarding. |
| Leave it to the measured margins | That was the bug. They time a fetch until its first packet, and so do not see the holes behind it. |
| **The node says that it keeps losing packets, and its fetches are given time to ask again** | Kept. It adds one flag to a report, and no state to any take or request. |

The flag is the node's, and not a path's, since a path on which nothing plays shows no loss. So a lossy venue also slows that node's cold takes from other venues.
Four tries was the first number tried. It misses about one salvo in 1,000 at 1% loss, which is what the margins aim at.

Arming would still help where trouble comes [with no warning](bugs/salvos-miss-their-frames.md).

## Beside arming

Since 0.9.0, salvos are armed and first packets are repeated. With the time to mend as well, a take at 1% loss took 310 ms, against 112. So only a salvo that cannot be armed is given it,
and by the measured loss of its own links, so the node's flag is gone.

A lossy link that live media fills is worse than in 0.8.0. These are `salvos-on-a-lossy-plane` with less capacity, simulated, as split salvos and marked frames:

| | 150 Mbit/s, 3 seeds | 156 Mbit/s, 10 seeds | 175 Mbit/s, 3 seeds |
|---|---|---|---|
| 0.8.0 | 0; 70 | 1; 142 | 0; 0 |
| arming alone | 15; 417 | 0; 4 | 0; 0 |
| with time to mend wherever backfill queues | 6; 596 | | 0; 0 |
| with repairs sent ahead of backfill | 19; 266 | | |
| with both | 0; 240 | 1; 261 | 0; 0 |
| **as built** | 14; 441 | 1; 4, on 6 seeds | |

Both together end the splits on the fullest link, but lose frames on the next, so neither was kept. The cause of the lost frames was not found. It is not the repeats: without them there were 532.
