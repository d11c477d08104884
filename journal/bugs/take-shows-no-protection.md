# `none` for a moment after a take, on a healthy plant

Found by a model that read status ten times a second under takes, while it looked for routes that stay on one plane.

**How it showed.** With no fault, about one take in fifty was `live` with `protection` `none` for one report.

**Cause.** A take can cut on backfill, before the next live packet of its data is due. A plane that had brought no live packet counted as silent, and so both did.

**Fix.** Once backfill has come, such a plane is only unproved, for a round trip, a packet's time and 100 ms from the join.

**Tests.** `diagnosis.LonePlane.ATakeThatPlaysFromBackfillRaisesNoAlarm`.
