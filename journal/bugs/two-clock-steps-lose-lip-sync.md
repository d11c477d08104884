# Two close steps of a camera's clock left its sound out of step

Found by a model that tested foreign sound with scripted cameras.

**How it showed.** Both streams stepped twice, 0.15 to 0.55 s apart. The sound stayed 3 to 48 samples out, unmarked, with or without RTCP.

**Cause.** A picture's tiny step is judged after half a second, so two show as one. That one was compared with arrivals that already had the first step in them, and passed for a new phase.
`LipSync::share_step` then moved the sound by its last step alone, which is not what the picture had shown.

**Fix.** A change that comes before the last has been judged is compared with the arrivals before both.

**Left open.** If the picture's path changes or jitters by as much, the pair still passes for a phase, and the same wrong move follows. Scripted cameras on a busy host still showed that in 4 of 45 cases, and a lasting mute in 3.
`share_step` would need the sum of the sound's steps over the picture's trial. That was not tried, for lack of time.

**Tests.** `ClockSteps.ThatAPictureShowsAsOneLeaveSoundInStep`, and `ClockSteps.KnownIssue*` for what is open.
