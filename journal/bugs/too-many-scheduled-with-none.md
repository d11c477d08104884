# "Too many salvos are scheduled", with none waiting

Found by a model that tested the core and had written none of it.

**How it showed.** On a full history, over 250,000 scheduled routes played out with no other request meanwhile. The next scheduled salvo was rejected.

**Cause.** Played salvos count against the history again, and only a new salvo trims it. The refusal took that excess for salvos that wait.

**Fix.** It looks at what was left after the last trim. Trimming at each settlement would have changed what a stored log replays to.

**Test.** `CrowdedHistory`.
