# `fabric measure` called a sound link down

Found by asking 60 times for each kind of link, on real processes. Links that join no sources were refused 9 to 40 times.

**Cause.** It wanted agreement within 60 ms. Such a link is crossed every 40 ms, and a Sync's stamp comes with the next, so its latest agreement is up to 80 ms old.

**Fix.** It allows 300 ms, unless the link has slipped. The figure comes from exchanges that agreed, so a change that has only just begun is not taken for the first round trip.

**Test.** `ALinkThatIsCrossedSeldom.CanBeMeasuredAfreshAtAnyMoment`.
