# Ten Larkspurs, and separate machines

docs/scale.md has the current figures. Times on one machine were taken while it was shared, with a load of 40 to 250.

## What grows faster than the plant

We read every table sized by the plant, started single real processes of both plants, and timed each simulated wake-up by role.

| Cost | One Larkspur | Ten | Outcome |
|---|---|---|---|
| an idle node's private memory | 8 MiB | 102 MiB | Halved to 52. Other nodes' destinations were "forgotten" by assignment, and a string that is assigned to keeps its buffer. Larkspur's names are short enough to have none, which hid it. |
| starting a process (loading, the catalog's digest, clock ranks) | 0.05 to 0.1 s | 0.5 to 1.1 s | Left: in step with the plant for each process, so square for the whole, but spread over its hosts. |
| paths after a link changes, in every process | 8 to 20 us | 1.3 ms | Left; see below. |
| a replica's CPU time a second, with one list of destinations between the three | 0.03 to 0.12 s | 0.2 to 1.2 s | In step with the traffic. It includes building replies, which a real replica does on another thread. |
| a replica applying a 500-route salvo | under 8 ms | 10 to 20 ms | Left. Mostly searches in admission's trees, with cold caches. It is more than the 6.5 ms allowed for noise, so real runs may rename frames. |
| restating all joins on a link | 2 hellos | 13 | Left; computed, not measured. A lost join is put right in 0.5 s. |

Once, 10 s into the traffic, all three replicas spent 80 to 100 ms in one wake-up. We did not find why.

**Mending paths did not pay.** We guessed that searching afresh after each link change cost 5 to 10 ms in the media loop, and wrote an incremental
search (`experiments/mended-paths/run`, tested against fresh searches). The guess was wrong: it cost 1.3 ms, under one tick. Mending took
a border router's loss to 0.27 ms, but left a core router's at 1.3 ms and made Larkspur no faster, so it was dropped. `build/paths_bench` times both cases.

## Judging across hosts

Rings are shared memory, so each host needs a reader. Putting all destinations on the judge's host would have tested one machine's network. Sending
every request from every host would have tripled the registry's load. So each witness saves its tapes, one also saves the requests, and the
ordinary judge hears them afterwards. Only that design was built.

| What went wrong | Cause | Change |
|---|---|---|
| Found while writing the plant file: no way to state a real link's delay | `delay` is injected, and frames are named from it | the `latency` key |
| The first run showed 699,688 frames from the wrong source | `up` had seed 0 and the drill seed 1, so the first routes differed. Judged with seed 0 it was 99.93% clean, with salvos at 406 ms at worst | a witness refuses such a plant |
| Without faults, 1% of singles took over 946 ms and 2 of 20 salvos failed (99.988% clean). With faults, replies took up to 10 s and 747 of 7,360 takes failed (99.85% clean, no promise broken) | A witness cannot see other hosts' cuts, so it looks up every salvo, hundreds at once. The replicas' own `asked` times showed that the delay came before them, and followed those bursts. The client keeps 64 idle connections, so the rest needed TLS handshakes | At most 16 lookups are open. The same runs then gave 53 ms, and 346 failures. This lightens the judge's own load: whether another client's handshakes delay takes at the replica is untested |

We expected 350 Mbit/s between two machines, from an earlier look, and planned the quarter plant around it. These carried about 1 Gbit/s, so we also
tried half, which lost frames for five seconds. In those, 226 frames were misaligned: one frame on each of two source nodes, every sample in its place,
and 11 or 17 ms between the essences' true times. A clock jumps when it finds itself over 10 ms out, which fits, but the counters were not kept.
The next step is to reproduce it in simulation with uncorrected one-way queueing on every path of a source node.

## 180,000 seeds

| Seeds | Finding | Change |
|---|---|---|
| 203958, 205751 | A whole salvo was renamed, but an earlier take cut one destination to the same flows on the first frame, and the judge called it split. | That destination is left out. |
| 19633, 61483 | Most replicas restarted while one had a full disk, so the registry rightly waited, and a restarted node had no routes. | Excused while that disk fault lasts. |
| 25376 | A cancelled audio take fired, and the judge credited its cut to a whole take that had missed, as torn. | The cancelled take is credited, if a fault excuses it and all of it shows. |
| 35458 | A put-back changed nothing on two levels, and was held never to have come. | Such levels are skipped. |
| 215213 | A put-back went to a take that the cancelled one had hidden on the same frame. | It is recognised. |
| 68110, 96725 | Called split. Overlapping takes ask for the same flows, and the judge seems to credit the wrong one. | [withdrawn-takes.md](withdrawn-takes.md) |
| 84128, 141480 | A cancel was acknowledged, but a slow disk or delayed messages let its take fire, and that replaced earlier takes which had missed. They ended on the wanted sources, by a put-back on a frame of its own. | the same |
| 113859, 124534, 137215 | Called split; not examined then. | the same |

Each change makes the judge more lenient, so the search was run again against the six planted bugs, and still finds them all.
