# A scheduled saved salvo lost its route to a destination that had been locked

Found by two models that tested the takes and the core, and had written none of the code.

**How it showed.** The destination was locked on the same source, before or after the salvo was scheduled. It was then unlocked and switched. On the
frame only the other routes of the all-or-nothing salvo cut.

**Cause.** A route that passed a lock made no take, and a later lock that spared the salvo still withdrew that take. Both were lest it cut through the
lock after an override.

**Fix.** The take stays, marked as a restatement. Any entry after which it would change a locked destination withdraws it, so a node never has the one
without the other.

**Cost.** Such a route is checked like any other, so an absent source or node now rejects it. It ends as `cut`, not `done`.

**What failed.** The first fix covered only a lock that came first, and only overrides. A second tester found the other order. Rejecting the salvo was
dropped unbuilt, since the manual allows it.

**Tests.** `registry.SavedSalvo.*`.
