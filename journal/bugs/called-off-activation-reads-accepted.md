# A sender's activation that was called off still read `accepted`

Found by a model that read the code of restores, and shown on real processes by another.

**How it showed.** An IS-05 activation of a sender was scheduled, and then cancelled or dropped by a restore. The sender rightly had nothing scheduled. The history's
entry was the same as that of an activation that happened: `accepted`, with no results.

**Cause.** The history shows a cancel in the states of a salvo's routes. This salvo has only settings, and a cancel took those out of `Settings` without a mark on its record.

**Fix.** A record lists each of its settings that was called off, with the reason, so one sender out of a bulk shows too. A cancel, a recovery, a restore and a change of
the plant all add to the list. It is shown as `settings`, and counted as `cancelled` in `results`. `outcome` stays `accepted`, as it does for any cancelled salvo.

**Cost.** One more member in results and snapshots, under rules 3. What was cancelled under earlier rules has no mark. A node that is cut off does not confirm the cancel, and nothing says so.

**Tests.** `CalledOff` in `tests/web/nmos_node/keeping.py`.
