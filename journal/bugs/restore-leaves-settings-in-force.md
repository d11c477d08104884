# A restore left removed settings in force on a node that has only sources

Found by a model that tested the clients and connectors and had written none of them.

**How it showed.** The restore listed an audio delay and an enabled sender as removed. The API then said 0 ms while the sound was 200 ms late,
and IS-04 listed the sender as inactive while it sent.

**Cause.** A node drops its settings at the first push of a new era. With no destination and no setting left there was nothing to push, so it
stayed in the old era.

**Fix.** A replica answers a report from another era with a push, even an empty one. A node still shuns an era that is not later than its own.

**Cost.** None.

**Test.** `Settings.ThatARestoreRemovesLeaveANodeWithNoDestinations`.
