# Changes of the plant left a sound route unprotected

Found by a model that ran an earlier tester's script again. No release before 0.8.0 had it.

**How it showed.** A router was added to each plane and removed again, a few times. The route then showed `single` for over 10 s, with no fault.

**Cause.** A flow that moves to another path can miss a few packets in that plane. Once losses [outlived paths](unsound-plane-shown-as-both.md), three such seams passed for a habit.

**Fix.** A loss of up to 25 ms that begins before a move has ended is counted in the metrics, but not held against the plane. The new path must still prove itself.

**Tests.** `drills.replant-again-and-again` and `PlaneTrustTest.TheSeamsOfMovesAreNoHabit`.
