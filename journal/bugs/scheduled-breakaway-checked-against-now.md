# A scheduled breakaway was checked against what played at the time of asking

Found by a model that tested the life of a take, and had written none of it.

**How it showed.** On a link offset too short for two clocks, the sound that would have played was rejected. The sound that was accepted was muted for
good. By the code, a breakaway also skipped that check while the source that it kept was down, and one warning could hide another.

**Cause.** The levels that it keeps were filled in from the present route. With one of them out of reach they were left out altogether.

**Fix.** They are filled in as of its frame, and a route with a flow out of reach is checked with every link up. A take that puts another source
before a scheduled breakaway is warned if the two cannot play together: refusing it would hold the programme to a cue that may be hours off. Warnings
are joined. A cancel of the earlier take is not checked.

**Tests.** `registry.Breakaway.*` and `registry.Override.*`.
