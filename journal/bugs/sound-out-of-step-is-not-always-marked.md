# Foreign sound that was out of step was not always marked

Found by a model that tested the fixes and had written none of them. Both faults were older than the mark.

| How it showed | Cause | Fix |
|---|---|---|
| Sound that its reports related to one picture, and its timestamps to another, played 68 ms out beside the second. | The pictures were unrelated, so they had two families, and the sound could state only one. | Streams that are related through others are one family. Two that are both in step with a third share a rank. |
| With 16 other timings among a node's spares, sound played out of step. So it did with 31 other families. | A stream that found no rank or family free stated no cohort. | Eight family numbers now give 127 overflow cohorts, each out of step with every other cohort. A last one is out of step with itself too. |

**Cost.** Sound that one picture holds is marked beside an unrelated one, if a third stream relates the two or either has an overflow cohort. Past about 140 timings on one node, a further camera's own sound is marked.
[A review](review-of-cohorts.md) narrowed both. The stamp is no longer.

**Tests.** `SharedSound.*` in `edge_test`.

**What failed first.** One rank for all that are left over was weighed, and would have muted the seventeenth camera's own sound. Then a sound that had overflowed, and was placed by arrival, took its picture's number and
so was not marked beside its own family. The picture now takes the sound's. See `ThatFoundNoRankIsMarked*`.
