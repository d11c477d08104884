# A salvo split when its leader was cut off for 16 ms

Found by the seeded search.

**How it showed.** In seed 610065006 the leader's messages were held up just as it hinted a salvo. One node had its first word of it 1.7 ms after it
had written the frame, and the other cut.

**Cause.** A follower times the leader's word that its hints have left, and marks its push late if they could not make the frame. It took the hints to
have left with the word. But each connection recovers by itself, so they came later, and the seconded hints had further to go.

**Fix.** A word that is over 2.5 ms past the hints' margin shows trouble. It must then be in time for the seconded hints.

**Cost.** A leader that is held up for that long makes a whole salvo miss slightly more often.

**A leader that reached only one follower** still split a salvo, as a model showed that read this fix. Only the nearest follower seconded the hints. A farther
one had the word in time, committed the entry with the leader, and pushed it to nodes that had had no hint, so only the warm routes cut.
Now every follower seconds them, and the frame allows for the slowest one that a commit could rest on. Marking the far follower's push late
was considered instead: it cannot know that the hints were lost, and the frame often counts on its push.

**Cost.** A salvo of several routes that the leader hints sends its hints once more for each further follower. With cold sources it cuts later by up to the difference
between the followers' ways to its nodes and sources. Single takes, and salvos that a follower hints, are as before.

**Tests.** The drill `seed-610065006`, and `registry.LostHints.ASalvoCutsWholeThoughTheLeaderReachesOnlyOneFollower`.
