# Steps of a sample or two leave a free-running camera out of step

Found by a model that tested foreign inputs with scripted cameras. It is open.

**How it shows.** A camera drifts by 50 ppm, and its clock steps by 30 us every 3 s, in both streams. Its sound plays 2 or 3 samples out, as `assumed`.

**Likely cause.** Such a step is one sample of the sound or two, and about three ticks of the picture. Each stream may take it for a step or for more of its creep, and they need not agree. This comes from reading, and has not been traced.

**Attempt.** None, for lack of time.

**Test.** `Creep.KnownIssueKeepsNoErrorAfterStepsOfASampleOrTwo`.
