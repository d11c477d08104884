# Salvos missed their frames on lossy links

Found by a model that tested uneven networks, and had written none of it.

**How it showed.** With 1% loss on one plane, 40 ms long, about one salvo in five missed or split in simulation. Some takes that did cut were then marked for a frame or two.

**Cause.** The frame left time for one fetch. A cold take's first frames are hundreds of packets, so some were lost, and asking again takes another round trip.

**Fix.** A node reports that it keeps losing packets, and its fetches are then given [time for four tries](../time-to-mend.md).

| Simulated, 40 s a run | Big salvos failed, before and after | Their p99 in ms, of those that cut | Median single in the room, ms |
|---|---|---|---|
| a calm tenth of Larkspur | 0 of 50; 0 of 50 | 48; 48 | 19.6; 19.6 |
| that, with 5% loss on every long link | 3 of 50; 0 of 50 | 90; 123 | 20.4; 26.8 |
| one plane with 1% loss | 9 of 48; 1 of about 1,100, on 23 seeds | 103; 313 to 319 | |

**Cost.** That time, at nodes that lose packets. Stalls may count as loss too: with some node stalling every second, the median big salvo took 84 ms against 62, on one seed, and about as many failed.
A node whose flows have shown no loss yet is given none, so its first take over a lossy link can still miss.

**Tests.** `drills.salvos-on-a-lossy-plane` and `drills.cue-on-a-lossy-plane`. The fix has [changed since](../time-to-mend.md#beside-arming).
