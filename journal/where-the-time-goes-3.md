# Where the time goes, with twins

## The question

[Twins](twins.md) and [a shorter margin for picks](picking.md#cutting-the-margin) were measured only in simulation, which does not reproduce the real machines' 82 ms from the last node's being ready to the cut.
On separate machines, do twins take the starved ones out of a salvo's tail, what do they cost, and does the shorter margin fail more salvos? One machine has no separate hosts' stalls, so it cannot say.

## The runs

Larkspur's match day with full media and encrypted links, for 90 s a run, on one set of 62 shared virtual machines. The build is 9b6975e6, and the commands are [the manual's](../docs/scale.md#running-match-day-on-separate-machines).
Rooms and core had 4 cores a machine, and the rest 6. Tunnels that use their own cores joined them, and their processors may differ by a factor of two.
Without twins the plant used 44 of them, in the shape of [the earlier runs](where-the-time-goes-2.md). With twins it had twice the room machines, so each played 500 outputs as before.

Rows are in the order run, and none was dropped. The last had a profiler on its replicas. **No bare loop or earlier build ran beside them, and the hosts withheld less than last time,** so the comparison with those runs is loose.

| Plant, seed | Withheld: mean, worst; starved | Big salvos failed; median, ms | Singles failed; median, p99, ms | Clean frames | Cores |
|---|---|---|---|---|---|
| twins, 63101 | 4.8%, 25%; 2 | 33 of 45; never | 1,419 of 4,493; 366, never | 95.5% | 72.3 |
| alone, 63101 | 5.5%, 44%; 3 | 5 of 45; 102 | 6 of 4,498; 37, 103 | 99.56% | 24.7 |
| alone, 63102 | 7.5%, 48%; 5 | 13 of 45; 239 | 29 of 4,570; 38, 293 | 98.15% | 28.1 |
| twins, 63102 | 7.4%, 54%; 7 | 42 of 45; never | 1,847 of 4,567; 1,054, never | 90.8% | 72.2 |

## Without twins

The limit is 35 ms at the median and 45 at p99, [counted as before](where-the-time-goes-2.md#beside-the-limit). Milliseconds after a replica had the request: the median, and the slowest 1% in brackets, for each run.

| | Half of the nodes | 90% | The last | A single take |
|---|---|---|---|---|
| nodes have the hint | 7 (11); 8 (21) | 12 (28); 14 (54) | 20 (71); 29 (94) | 4 (27); 4 (54) |
| nodes have the entry | 24 (48); 24 (37) | 27 (60); 30 (54) | 38 (134); 49 (97) | 12 (41); 11 (61) |
| nodes have the new media | 25 (40); 28 (119) | 39 (91); 43 (236) | 56 (never); 116 (879) | 10 (100); 12 (149) |
| the leader has picked | | | 77; 138 | |
| the named frame | | | 98 (423); 186 (450) | 34 (134); 36 (183) |
| from the last node's having both to that frame | | | **44** (265); **55** (257) | 20 (45); 20 (52) |

Until 90% were ready, a room's machine computed for 25% to 28% of the time, sent for 26% to 27% and was idle for 38% to 42%. The core's were idle for about 60%. No machine waited over 1% for its disk.

**Ready to cut has fallen from 82 ms, and misses the 30.** About 9 ms pass until the pick, and 28 to 39 from that to the frame, of which 10 is the wait for a frame.
**The last were last because their machine was starved.** In the second run one machine was last for 27 salvos, and its host withheld 60% of its time meanwhile. It made 13 salvos wait for their bound.

Away from starved machines 6 of 90 big salvos failed, where the aim is 1% and the longer margin had 2 of 133. In all, 18 of 90 failed against 10 of 133, in kinder weather.
In simulation the shorter margin failed 9 of 160 against 1, so it may be the cause. But 17 salvos here reached their bound with a node still not ready, which no margin helps, and they were not matched against the failures one by one.

The first run broke no promise. The second was charged twice with muting, and 410 times with protection that was not restored.

## With twins

**The plant collapsed in both runs, and the cause is in the replicas.** They were overloaded from the first seconds, and in the first run the lead changed 27 times. One grew until its machine of 24 GB killed it.
In the profile, 19% to 41% of a replica's time went on copying, sorting and freeing as-run items, and `TwinRuns::add` was the busiest function of its main thread.
A twin's long run of lost frames is told again in every report, and each telling repeated every run of the other twin that it spanned. Only new parts are now added. **That has not been run on these machines,** and may not be the whole cause:
the plant also had 247 processes and 897 links, its links flapped, and its cores were nearly three times as many.

The judge charged `wrong_source` 1,353 and 2,013 times, and `unasked` more often. Most look-ups went unanswered, so these may be cuts that it could not check. They were not traced, and the twins differed on about 10,000 frames a run.
So twins are experimental, and table A's row for them is not met by any measure.
