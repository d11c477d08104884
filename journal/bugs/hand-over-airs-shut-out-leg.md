# A hand-over aired a second leg that had been shut out

Found by a model that tested the connectors and had written none of them. 0.5.0 has it too.

**How it showed.** Sound's second leg carried another sender, with timestamps from the epoch too, 2 to 10 ms sooner. It was shut out. After a hand-over, up to 109 unmarked frames held both senders' samples.

**Cause.** The successor was not told that the legs differ, and took seconds to see it. Sound is left in its sockets for up to 15 ms, and then each is read to its end. Each leg kept the first packet of its turn for comparison, which the other had already passed, so hardly anything was compared. That needs no hand-over: a leg that changed its content was seen as slowly.

**Fix.** A leg keeps only what the other has yet to bring. A hand-over carries the verdict, which the successor cannot reach by itself if the first leg has just stopped.

**Cost.** One more field in a hand-over.

**Tests.** `Likeness.ComparesLegsThatAreReadInTurns`, `HandOver.KeepsALegShutOutThatItCannotCompare`.
