# Panels, their numbers, and hearing of a cut

No panel could drive the fabric, and the event stream learnt of a cut from a node's next report, up to 200 ms later, and then waited for its tick.

## Hearing of a cut

| Option | Verdict |
|---|---|
| Announce a take on its named frame | It would show a take that then missed or failed. Not built. |
| A small notice from the node, beside its reports | Cheaper, but a replica would hold two accounts of what plays, and status would trail the panels. Not built. |
| **The whole report at once, to replicas that ask** | One account. A plant with no panel, tally or subscriber sends nothing more. |

`bench/panel_times.py 500 150` runs 17 processes on three CPUs of a busy host, with 600 changes a second, 100 panels, links of 1 ms and frames of 20 ms.
Hearing is timed from the instant that the frame is due. It can be negative, since a frame is written ahead. Times are p50 and p99, in ms.

| | First run (100 takes each) | Second | Third |
|---|---|---|---|
| heard by SW-P-08 | 1.9, 24 | 0.8, 65 | 0.4, 11 |
| heard by Videohub | 2.0, 24 | 0.9, 66 | 0.5, 12 |
| heard by TSL | -1.8, 7 | 1.0, 67 | -2.3, 3 |
| heard by the event stream | -0.2, 23 | 0.3, 63 | -0.7, 11 |
| take by the API | 22, 36 | 22, 50 | 21, 31 |
| take by SW-P-08 | 23, 44 | 22, 34 | 20, 34 |
| take by Videohub | 21, 40 | 22, 37 | 21, 37 |
| take of the picture alone by SW-P-08 | 40, 55 | 37, 63 | 38, 46 |
| cores of replicas and nodes: no panels; prompt reports; and 100 panels | 1.18; 1.44; 1.42 | 0.86; 1.03; 1.06 | 1.21; 1.44; 1.35 |

The second run's worst was 189 ms, which is nearly a report period. A node sent no prompt report to a replica whose answer was overdue, and the cut then
waited for the periodic one. It now sends such a replica one each 50 ms. The first two runs also timed a rescheduled take from its salvo's frame, and not
from its own. Both changed before the third, and the host was less busy, so their shares of the gain are not known.

The cost is about 0.2 cores. Larkspur uses 10.5, but was not run.

## Gathering a press

A fixed wait would slow every take, and a panel 40 ms away would still beat it. So a press is taken as soon as it has named all its destination's levels, and
otherwise waits 15 ms and twice the panel's pace. A breakaway therefore takes about 16 ms longer than by the API. Guessing from a panel's last press that it has
finished would save that, and would split picture from sound at its next full press.

No wait under 5 ms would do. A breakaway's bytes are those of a full press's first connect, so only silence tells them apart. In 40 presses by Companion's module on
loopback, on a busy host, the second connect came a median of 0.7 ms after the first, and once 5.6 ms. A salvo group marks its end, and does not wait.

| `bench/panel_times.py 500 100`, three runs on 32 idle cores | p50, ms | p99 |
|---|---|---|
| take by the API | 20.2 to 21.4 | 30.1 to 30.2 |
| by SW-P-08 | 21.4 to 22.7 | 30.1 |
| by Videohub | 21.2 to 22.0 | 29.7 to 30.3 |
| breakaway by a connect | 34.0 to 35.5 | 45.3 to 45.5 |
| breakaway by a salvo group | 20.0 to 21.0 | 29.8 to 30.0 |
| heard by panels and TSL | -4.0 to -3.2 | 1.5 to 2.2 |
| heard by the event stream | -0.4 to 0.2 | 4.0 to 4.1 |

### Why a bare breakaway stays slower

A take cuts on the first frame that is at least its lead away. Above, that lead is 10 ms, since the API's slowest takes are 30 ms with frames of 20. To keep on one frame
any two connects that come within W, the first cannot be decided until W has passed. So its frame is at least W and a lead away, which costs W on average.
These were worked through, and none was built.

| Idea | Why not |
|---|---|
| Gather only until the frame must be named | That time is anything from 0 to 20 ms. Where it is shorter than the panel's pace the press is split: about one in seven at 3 ms. |
| Fetch while gathering | Every source above was already at the node, so the lead had no fetch in it. Even a lead of nothing would leave 15 - 10 = 5 ms. It would help only cold sources. |
| Take at once, and cancel if another level comes | A cancel needs the same lead, so it is too late just when the second level is. |
| Send a message, and take its acknowledgement as the end of the press | Companion's module acknowledges outside the queue that holds its connects, so that can overtake them. |
| Wait only as long as this panel's pace | Companion's slowest gap was eight times its median. |
| Wait 4 ms for a panel whose presses have always come in one read | It would meet the 5 ms for such panels, but not for Companion. Each split is then found only by making it on air, as when a proxy carries a second panel. |

## Numbers

Ids follow the file's order after a restart with an edited file, so they cannot be the numbers. Numbers in the file would be a second list for people to keep
right. So the log records them. Numbering as each catalog is applied was the first idea, but replicas with older snapshots from different moments would then
disagree. It has an entry of its own.

## Outside clients

Companion's generic-swp08 and bmd-videohub modules and `tsl-umd-v5` were run against the demo. They read the names and routes, switched, locked by Videohub, and
sent and received tally. Twenty presses of three levels made twenty salvos. Companion has no SW-P-08 salvos or protects, so those layouts were checked only by reading
two other public implementations, and not against the specification.
