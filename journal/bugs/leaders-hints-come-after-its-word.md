# A salvo split when its leader was cut off for 16 ms

Found by the seeded search.

**How it showed.** In seed 610065006 the leader's messages were held up just as it hinted a salvo. One node had its first word of it 1.7 ms after it
had written the frame, and the other cut.

**Cause.** A follower times the leader's word that its hints have left, and marks its push late if they could not make the frame. It took the hints to
have left with the word. But each connection recovers by itself, so they came later, and the seconded hints had further to go.

**Fix.** A word that is over 2.5 ms past the hints' margin shows trouble. It must then be in time for the seconded hints.

**Cost.** A leader that is held up for that long makes a whole salvo miss slightly more often.

**What is left.** A follower whose own connection recovered sooner than the seconding one's can still vouch for the frame. No fix was tried:
`registry.LostHints.KnownIssueASalvoCutsWholeThoughTheLeaderReachesOnlyOneFollower`.

**Tests.** The drill `seed-610065006`.
