# A saved salvo mistook the override that it had passed a lock by

Found by a model that tested the core and had written none of it. The first two came from [the fix before](salvo-forgets-how-it-passed-a-lock.md).

| How it showed | Cause |
|---|---|
| A detour, away and back, was scheduled between an override and the salvo that passed by it. Cancelling the way back stopped the whole salvo. | Any withdrawn take of the same source was taken for the support, even once that had cut. |
| So did cancelling an override to another source, if both sources lacked a level. | One equal level was enough, and "no flow" equals "no flow". |
| A lock of another output cancelled the override that the salvo needed, and the salvo was split. | Only cancels and amendments counted as taking a take away. |

**Fix.** The withdrawn take is no longer looked at. The test by which the salvo passed is run again on what is left. It is let down only if it fails that test however many of
the newer takes are left out. It stops resting on others once the older ones have cut. This is within rules 4, and older logs never set `rests`.

**Tests.** `RestatedOverride.ThatStandsKeeps…` (two) and `ThatALockElsewhereStops…` failed without the fix. `OverrideStory` runs 60 random stories of overrides and cancels
against a plain model, which knows which override the salvo passed by.

## What is left

Both stop a whole salvo that could have gone ahead. Neither splits one, or changes a locked output.

- `rests` is one flag for all levels. While a salvo rests on an override of one level, newer overrides may take another level away and back. If the first of those cuts and
  the second is cancelled, that looks like lost support. The cure is to store the supporting take of each level, which changes the stored form of a take, and was not tried.
  `RestatedOverride.KnownIssueOfOneLevel…` shows it.
- If only a silent node can tell whether the take that a lock met has cut, a salvo that needs that take is stopped at once, however far off it is. The lock's reply says so.
  Waiting was what the code did before, and it split the salvo if the node stayed silent. The cure is for the leader to wait until shortly before the salvo's frame, and was not tried.
  `SavedSalvo.KnownIssueFarOff…` shows it.
