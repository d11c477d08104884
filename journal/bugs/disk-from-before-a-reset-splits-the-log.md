# A disk from an earlier life of the plant split the replicas, or wiped them

Found by a model that tested the log and had written none of it.

**How it showed.** One replica started on its folder from a trial run. It served the trial's locks, and after a power cut it won the election and
overwrote both good disks.

**Cause.** Terms and indexes were compared without asking which history they belonged to.

**Fix.** Every message of the log names its lineage, which the plant's first entry has always drawn, so folders of earlier releases have one too.
Replicas of different lineages ignore each other, keep their data, and say what to do. Only a forced recovery that is under way overrides that.
A lineage counts once its entry is known to be committed, since a first leader may lose its own.

**Cost.** After a power cut with such a disk, the registry waits until somebody moves that folder away. Letting the majority win would have
overwritten the one good disk when two were old. A replica that was away during a recovery from an empty folder must also have its folder moved.

**Tests.** `registry.EarlierLife.*`.
