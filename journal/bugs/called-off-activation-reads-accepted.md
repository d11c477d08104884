# A sender's activation that was called off still reads `accepted`

**Open.** Found by a model that read the code of restores, and shown on real processes by another.

**How it shows.** An IS-05 activation of a sender is scheduled, and then cancelled or dropped by a restore. The sender rightly has nothing scheduled. The history's
entry is the same as that of an activation that happened: `accepted`, with no results.

**Cause.** The history shows a cancel in the states of a salvo's routes. This salvo has only settings, and a cancel takes those out of `Settings` without a mark on its record.

**Weighed, not built.** A `reason` on the record would be a small change, but would leave it `accepted` with no result, and could not tell of one sender cancelled out of a bulk.
A record needs a state for each of its settings, in snapshots too and under new rules, which a restore must also set. There was no time left to have that tested.

**Test.** `CalledOff` in `tests/web/nmos_node/keeping.py` has one for a cancel and one for a restore. Both are expected to fail.
