# A restore cut its sites on different frames

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** With 240,000 routes on record, two sites 40 ms apart cut 2 to 8 frames apart in 19 of 26 restores. A route to a dead source cut 26 frames after the rest.

**Cause.** The frame was named before the epoch was written, with a fixed 300 ms for that. The takes missed, and each node got a new frame as it was adopted. And every take waited for its media, present or not.

**Fix.** No node hears of the salvo until it is adopted, so until then its frame can move freely. The leader waits for the holdings of every node that it hears, and adopts them together.
Those entries carry a frame from the measured transit times, and the levels that are not worth waiting for. Entries of 0.7.0 carry neither, and replay as they did.

A longer fixed allowance was not tried: it would slow every restore, and still fail on a slower disk.

**Cost.** A node that has just fallen silent holds a restore up for a second.

## A third party's cue

A restore in a cue's last second cancelled the plant's own takes, while the device already held its take. Such a salvo is now spared whole, and the restore's frame follows it.

**Tests.** `editions.RestoreOfTwoSites`; `test_a_restore_does_not_split_a_cue...` in `nmos_registry.EndToEnd.Waiting`.
