# Two close steps of a camera's clock left its sound out of step

Found by a model that tested foreign sound with scripted cameras.

**How it showed.** Both streams stepped twice, 0.15 to 0.55 s apart. The sound stayed 3 to 48 samples out, unmarked, with or without RTCP.

**Cause.** A picture's tiny step is judged after half a second, so two show as one. That one was compared with arrivals that already had the first step in them, and passed for a new phase.
`LipSync::share_step` then moved the sound by its last step alone, which is not what the picture had shown.

**Fix.** A change that comes before the last has been judged is compared with the arrivals before both. Where the picture's step is the sum of the sound's last few, all of those are shared.

**Left open.** If the picture's path changes or jitters by as much, it may take each step for a phase. If the sound has made both by the first verdict, only its last is shared, and it stays out by the other.
Scripted cameras on a busy host ended so in 1 of 45 cases. To mend it, each of the sound's steps would have to be kept until the picture has judged it. That was not tried, for lack of time.

**Tests.** `ClockSteps.ThatAPicture*`, and `ClockSteps.KnownIssueThat*` for what is open. [Longer runs](run-of-clock-steps-loses-lip-sync.md) had other causes.
