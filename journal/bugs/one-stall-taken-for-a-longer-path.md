# Two late clock messages voided a link, and a route showed `single`

Found by the seeded search (seed 1100075363).

**How it showed.** Over 3 s after the last fault, red's word of one clock stopped for three frames. That was its third run of late word, so the route showed `single` for 3 s. On red alone it would have been muted.

**Cause.** Two messages that left together shared one stall of 7 us. Two in a row that are equally late were taken for the path's new level. The next was on time,
and one the other way was 7 us late by chance. So one way seemed to lose what the other gained, which is the sign of a step.

**Fix.** Messages that pass together set no level.

**Guessed wrongly.** That the status was too quick to doubt. Counting late word less eagerly would have hidden this, and shown `both` for longer on a plane that mutes.

**Tests.** `drills.seed-1100075363`.
