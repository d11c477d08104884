# A paused node cost another node five frames

Found by the seeded search (seed 1100053864).

**How it showed.** Beside a link of 199 ms, one node was paused for 288 ms. A take on the other node cut, played five frames, and lost five.

**Cause.** The room's router joined a stream for the first node, left it when that node's link went down, and joined it again within the round trip.
What is still on its way then has a hole behind it, and is dropped until backfill shows that the stream is joined. But this backfill answered the
first join. So the tail was let through, and a take cut to it.

**Fix.** Backfill is no evidence, and is dropped with the rest of the tail. It was taken for evidence because a head start sends a stream unasked. The router
that does that now says so, in `TrunkMessage.offered`.

**Cost.** One more message for each link in a head start. If it is lost, a take of a stream that was just left can miss its frame.

**Tests.** `mesh.LeftStream.NothingThatWasOnItsWayCountsForANewJoin`, `AnOfferEndsTheWait`, and `drills.seed-1100053864`.
