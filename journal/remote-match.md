# Running the remote match

Each part of the show had its own test. Running them together found two faults.

## Frames lost after a plane was killed

One of two runs of `bench/long_links.py` had lost 33 frames on one plane. That run kept no counters, so its own cause is not known. Ten more kills and pauses of a
router, on a host with a load of over 100, lost from 0 to 253 frames each. Most losses came with or just after a pause of the host. Two things made a pause costly.

**The link offset was 120 ms, where `fabric check` advises 147.** That leaves one round of repair and nothing for a pause. The example has 250 ms.

**A flow that owed the repair budget asked for nothing.** Some quarter-seconds lost 20 frames while the node asked for only 50 packets. In a pause, asking for overdue packets
spends the savings. Mending what the socket dropped then puts each flow in debt for seconds. Meanwhile 0.1% loss spoils every sixth frame of 175 datagrams.

| Simulated: eight cameras, red killed, of 2,400 frames | Marked before | With an account for small gaps |
|---|---|---|
| 120 ms, no pause | 0 | 0 |
| 120 ms, the near router pauses for 30 ms | 24 | 0 |
| 250 ms, the near router pauses for 60 ms | 68 | 0 |
| 250 ms, the far router pauses for 60 ms | 13 | 0 |

A larger budget was not tried, since it would only move the burst at which this starts, and the budget is what keeps repair from feeding an overload. The third account adds no earnings.
The first guess was that the node waited for the dead plane before asking. The first row rules that out. A first test of one burst passed without the fix, because the savings paid for it.

## A press of all levels replaced the commentary

An SW-P-08 panel sends a connect for every level. For `audio2`, which a camera lacks, that took the camera's only sound, as a breakaway from a microphone should.
With 16 channels the whole press was rejected. A flow that the press takes on its own level is now not also taken to another.

## At full size

Three runs of 29 s on 32 idle cores each had a cut of red, then one of blue, and ten presses. None lost a frame. The show took 2.7 to 3.4 cores with its senders, and 8 s of the return
feed had all 400 pictures. Three runs on six CPUs of a host with a load of about 35 lost no frame either. In the one that recorded the return feed, its encoder dropped 127 pictures of 301.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The cameras | A second of each, encoded once and looped | Live encoders, which would take more CPU than the plant. ffmpeg 5.1 loops a copied file of sound alone with an overlap, which cost a frame each second, so the commentary is live |
| Names in metrics | Nodes count for each input and destination. Replicas name only what is in trouble | Every destination at each replica: about a megabyte for Larkspur, written by the thread that serves takes |

## From the manual alone

A model that had read only the manual ran it at full size, with a ring reader and panel clients of its own, on six CPUs of a host with a load of 50 to 60. Each run cut red and then blue for 8 s, and made four presses.

| Run | Frames marked or skipped while it watched, of about 23,000 | Not read in time | The script's count, from the start |
|---|---|---|---|
| 1 | 0 | 130 | 0 |
| 2, beside a build | 316, before, in and after red's cut. The processes logged full CPUs | 427 | 383 |
| 3 | 0 | 39 | 116, all before its first line |
| three more, on 32 idle cores | 0 | 0 | 0 |

Those three averaged 5 cores, with the reader and the making of the clips, which were not measured apart.

Each camera was 91.5 Mbit/s, since 100 is the limit for each frame. Loopback traffic fell from 6.2 to 3.7 Gbit/s in a cut. The programme's pictures had the checksums of the chosen camera's monitor, and its tones changed on the same frame.
The page had not said that routes outlast a run, how long the clips take, or that gateways need a second program. `protection` [read `none` throughout](bugs/repaired-plane-is-no-protection.md).
