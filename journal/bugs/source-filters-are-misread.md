# Source filters were misread

Found by a model that read the journal, and by one that tried faults known from other products.

| How it showed | Fix |
|---|---|
| A filter that excludes a host was ignored, so that host aired. | Its packets are dropped, for plant files, activations and registered senders alike. |
| A section with both legs' filters took the first, so the second leg waited for the first's sender. | A section takes every filter of its own group. |
| In a plant file, a filter with a host's name let anybody in. | `check` and `apply` object to it. A plant that has run on the file plays on. |

**Tests.** `nmos_node.BarredSender`, `Sdp.ASectionTakesEveryFilterOfItsOwnGroupAndNoOther`, `Networks.ASourceFilterThatNamesAHostIsObjectedTo`.

**What the fix broke.** A model that tested it found that an exclusion for another group or for IPv6 was applied, and that `EXCL` was read as `incl`. See `Sdp.AFilterForAnotherGroupOrFamilyBarsNobody`.
